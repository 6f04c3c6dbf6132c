# Bug 2278: `accept-loss --keep` of the restored hosts brings back a disk that the restore undid

Status: open.

Harm: report.

Known issue: If a host was left out of a restore, `accept-loss --keep` of the others lists disks that only it had as `recovered-…`, with their data lost, and health isn't `ok`. Keeping three later data directories does the same. Delete those disks, or empty such hosts instead.

## How it showed

In an outside test of [bug 1728](1728-later-folder-is-taken-up.md)'s fix, 2 runs of 2. The restored disks were right.

One seed of `--restores` got there with no command. Two later folders of the restored epoch were kept, with the logs of undone disks, and a third then made a quorum of one. That is beyond the two strays that are borne, so the seeds' operator deletes such a disk once three hosts have been on such folders together.

## Cause

By reading: only the later folder has such a log, so it has no fork, and the salvage that every accepted loss brings takes it up. A disk with a writer and no name is then listed.

## Why it stays

No fix was tried. `--keep` could pass over logs that none of its nodes has, but it also salvages the cluster's other stranded logs, whose keepers it doesn't name.
And a salvage of the catalog puts every id in doubt, so nothing then tells such a disk from a real one that has lost its name. Listing it errs on the safe side.

## Tests

`left_out::keeping_the_backup_brings_back_no_disk_that_only_a_later_folder_has` is expected to fail.
`advice::false_alarms::an_undone_disk_that_a_salvage_has_listed_can_be_deleted` takes the way out.
