# Bug 2278: `accept-loss --keep` of the restored hosts brings back a disk that the restore undid

Status: fixed.

This page used to give the harm as an untrue report. It was wrong data: a disk that a restore had undone came back, on the advice of `status`.

## How it showed

In an outside test of [bug 1728](1728-later-folder-is-taken-up.md)'s fix, 2 runs of 2. The restored disks were right.

One seed of `--restores` got there with no command. Two later folders of the restored epoch were kept, with the logs of undone disks, and a third then made a quorum of one. That is beyond the two strays that are borne, so the seeds' operator deletes such a disk once three hosts have been on such folders together.

## Cause

By reading: only the later folder has such a log, so it has no fork, and the salvage that every accepted loss brings takes it up. A disk with a writer and no name is then listed.

## Fix

`--keep` is refused, before anything is given up, if some disk's log is only on one or two hosts of the later side, and those aren't kept (`node/src/admin/cluster/choices.rs`). The refusal names them. Putting their copies back or emptying them ends the fork with the backup whole.

| Option | |
|---|---|
| Pass over such logs | Only thought through. They would stay stranded, and `status` would advise the `accept-loss` that lists them. |
| Refuse for either side | Only thought through. Hosts that were restored by mistake have the logs of disks that were deleted since, and must not be emptied. |

Three later folders still bring such a disk back, with no command. They are a quorum of its log, and beyond the two that promise D24 bears.

**Cost.** The command asks every member for its logs.

## Tests

`left_out::keeping_the_backup_brings_back_no_disk_that_only_a_later_folder_has` was the expected failure. It now requires the refusal, and takes the way out. So does `advice::false_alarms::a_choice_that_would_list_an_undone_disk_names_the_host_to_empty`, which used to delete the disk that came back.

A wrong guess: that test first named both sides instead. That keeps the later history, of which one host had only a part, so blocks were lost.
