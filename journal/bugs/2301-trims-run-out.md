# Bug 2301: on full drives, a disk's trims get `ENOSPC` after some thousands

Status: open.

Harm: stop.

Known issue: **Full drives.** While drives are too full for a disk's write-back, its trims start to fail after 6,000 to 44,000 of them. If its keepers are full too, trims of other such disks count as well. Trim in large pieces, or delete a snapshot or a disk.

## How it showed

An outside test of full drives sent scattered trims of 64 KiB, all of unwritten space. They failed after 6,533, 10,904 and 43,691. Deletes went on, and freed room.

## Cause

Each trim is a record, and only a checkpoint takes records away. So they reach their part of the keepers' reserve, or the 16 MiB by which they may overdraw the gateway's memory.
Before [bug 612](612-creates-take-the-keepers-reserve.md)'s fix, nothing kept them from the part that deletes need.

In the simulator, a disk with a short tail took a million trims on full drives, and then refused them too. That wasn't traced.

## What was tried

Nothing was built. A trim of a hole could do without a record, but that would only postpone it. It needs what [bug 166](166-too-many-opens-while-full.md) does: a checkpoint that leaves earlier writes in the log.

## Tests

`full_takeovers::a_disk_can_be_trimmed_any_number_of_times_while_the_drives_are_full` is expected to fail.
