# Bug 2278: `accept-loss --keep` of the restored hosts brings back a disk that the restore undid

Status: open.

Harm: data.

Known issue: If a host was left out of a restore, `accept-loss --keep` of the others lists disks that only it had as `recovered-…`, with their data lost, and health isn't `ok`. Keeping three later data directories does the same. Delete those disks, or empty such hosts instead.

## How it showed

In an outside test of [bug 1728](1728-later-folder-is-taken-up.md)'s fix, 2 runs of 2. The restored disks were right.

One seed of `--restores` got there with no command. Two later folders of the restored epoch were kept, with the logs of undone disks, and a third then made a quorum of one. That is beyond the two strays that are borne, so the seeds' operator deletes such a disk once three hosts have been on such folders together.

## Cause

By reading: only the later folder has such a log, so it has no fork, and the salvage that every accepted loss brings takes it up. A disk with a writer and no name is then listed.

## Why it stays

8c41beff refused `--keep`, before anything was given up, if some disk's log was only on one or two hosts of the later side. Emptying those then ended the fork with the backup whole, in the simulator.
But `power_cuts::snapshots_of_volumes_that_were_made_in_turn_bring_back_nothing_undone` failed on real nodes: seven hosts of eight were rolled back, and a restored disk stayed stopped, since the command that `status` named was refused. The refusal was taken out. Its way out wasn't tried in that case, and is what to try next.

A wrong guess: that naming both sides would do. That keeps the later history, of which one host had only a part, so blocks were lost.

`--keep` could also pass over logs that none of its nodes has, but it also salvages the cluster's other stranded logs, whose keepers it doesn't name.
And a salvage of the catalog puts every id in doubt, so nothing then tells such a disk from a real one that has lost its name. Listing it errs on the safe side.

## Tests

`left_out::keeping_the_backup_brings_back_no_disk_that_only_a_later_folder_has` is expected to fail.
`advice::false_alarms::an_undone_disk_that_a_salvage_has_listed_can_be_deleted` takes the way out.
