# Bug 631: if another program suddenly fills roomy drives, no disk opens and nothing can be deleted

Status: fixed.

## How it showed

The check of the promises found it. Five hosts had 8 GiB each, `fallocate` took all but 1 MiB, and a guest queued writes within the second. Idle disks were then refused, and `disk delete` failed.

## Cause

The WAL counts on growing into a quarter of the drive's free space. Above 4 GiB that figure was up to a second old. So it took guests' writes that only its reserves had room for.

A first fix fetched that figure for each such put. But the drive could still fill between the look and the files' growth.

## Fix

Only space that the files already have admits a put. One that doesn't fit waits in `Wal::make_room`, which has the janitor add segments, and is refused if the drive turns out to be full.

Two things would then have made the reserve seem spent on a healthy drive. The cleaner's reserve allowed for the largest segment, however little was live; it is now bounded by that too. And a segment of over eight times the largest added more to that reserve than it brought, so none is made.

## Cost

A surge that outruns the prepared space waits for a new segment about 2 MiB sooner, since it can't borrow the reserves meanwhile. That wasn't measured. The `fstatvfs` for each such put has gone.

## Tests

In `space`, `a_burst_leaves_the_reserve_alone_if_another_program_fills_the_drive_before_the_files_have_grown` was an expected failure.
`a_put_that_waits_for_growth_is_refused_if_the_drive_turns_out_to_be_full` and `the_reserve_is_there_throughout_as_the_files_shrink_after_a_surge` are new.

Five real nodes' drives were shrunk to what they held, in the middle of four guests' surges, four times over. Every failed write got `ENOSPC`, all disks opened, a delete worked each time, and every byte was right.
