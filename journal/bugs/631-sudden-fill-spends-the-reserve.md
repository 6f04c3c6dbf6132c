# Bug 631: if another program suddenly fills roomy drives, no disk opens and nothing can be deleted

Status: partly fixed.

Harm: stop.

Known issue: If another program fills most hosts' `--data` drives at once, during a surge of writes, the keepers' reserve can be used up. No disk can then be opened or deleted until room is made.

In full: if another program fills the `--data` drives of most hosts all at once, just as a surge of writes has been taken for which the logs' files have yet to grow, those writes can use up the keepers' reserve. No disk can then be opened or deleted until room is made by other means. Nothing is lost.

## How it showed

The check of the promises found it. Five hosts had 8 GiB each, `fallocate` took all but 1 MiB, and a guest queued writes within the second. Idle disks were then refused, and `disk delete` failed.

## Cause

The WAL counts on growing into a quarter of the drive's free space. Above 4 GiB that figure was up to a second old. So it took guests' writes that only its reserves had room for.

## Fix

A put that doesn't fit in the prepared segments, beside the reserves, is judged by a figure that is fetched there and then.

## What is left, and why

The drive can still fill between that look and the files' growth. Space is prepared ahead of a steady writer, so this takes a surge that has outrun it.
Never counting on growth would close the gap, but the files grow in answer to what is queued, so healthy drives would refuse every surge. That needs another way to ask for growth, which wasn't built.

## Cost

One `fstatvfs` on the event loop for each such put, as on a drive with under 4 GiB free. It wasn't measured.

## Tests

`space::a_burst_leaves_the_reserve_alone_if_another_program_has_just_filled_the_drive` failed without the fix. The original case, which had failed 5 times of 5, passed.
`a_burst_leaves_the_reserve_alone_if_another_program_fills_the_drive_before_the_files_have_grown` is expected to fail.

## Attack

A tester shrank five nodes' 8 GiB tmpfs drives to 1 MiB free, and three guests at once queued writes of 16 KiB, 64 KiB or 1 MiB, in one run each. Idle disks opened and read back right, and a delete succeeded.
On the older programs, with 16 KiB, an idle disk couldn't be opened. Nothing was found. The gap that is left wasn't aimed at, and the cost wasn't measured.
