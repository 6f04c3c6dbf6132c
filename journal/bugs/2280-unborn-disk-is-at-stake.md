# Bug 2280: after a power cut, `member remove` says that a disk which was being created would lose its last copies

Status: fixed.

## How it showed

In one of 256 seeds of `--restores`: the power failed during a `disk create`, and two hosts stayed away. An outside test of recovery had seen such removals refused for nameless disks in three runs of six, with no script. That this was its cause is an inference.

## Cause

The keepers had empty seats of the log, and no checkpoint. Only the catalog's writers were asked whether such a disk was unpublished, and they were waiting for the very hosts to be removed.

## Fix

If no shard may have lost a record, what their keepers have includes every publication. A disk that has only empty seats, and isn't listed there, is then left out. No format changed.

## Tests

That seed failed without the fix, and passes. `stakes::a_disk_whose_creation_a_power_cut_ended_is_not_at_stake` wasn't run without it.
