# Bug 2421: the advice on a disk whose list of snapshots is lost leads nowhere

Status: fixed.

## How it showed

[Bug 2113](2113-lost-snapshot-list-is-not-called-lost.md) left it. `status` said that `check` shows where data is lost, and `check` failed with "too few nodes answer".
Nothing said that the disk can be deleted only after `accept-loss`. After that, it was said to need "the release that wrote it".

## Cause

Only the survey looked at the list when the disk couldn't be taken over. And every stopped log had the same advice.

## Fix

`check` shares the survey's look, and names the list, its homes and the way out. A disk that is stopped for a lost part is said to be fit only for deletion.

## Tests

`advice::deleting_a_disk_whose_list_of_snapshots_is_gone` failed without the fix, at the check. It goes on until the cluster is healthy and empty.
