# Bug 4371: a backup that is retried after its VM has stopped doesn't match the rest of its run

Status: fixed.

## How it showed

An outside test of backups, by a model, read it in the code. If one disk's backup fails and the VM then stops, the retry gives it another `instant`. The run then counts as incomplete, and the manual says not to restore its backups together.

## Cause

`instant` is a hash of the run's snapshots, and was made of those that the job had in sight. A stopped VM has no owner, so each disk has a job of its own.

## Fix

A job that has fewer disks than its run, and a backup to make, searches for the run's other snapshots. If it can't find them all, as when another disk has had its next run, it does as before. That is the safe side: the backup is whole, and only passes for an instant of its own.

A hash of the snapshots' common time alone would need no search. It was only thought about: it wouldn't tell a name that is taken twice in a second, and runners of two releases would disagree.

## Cost

That search asks each of the schedule's disks.

## Tests

`one_disk_finds_its_runs_instant_only_among_all_of_the_same_snapshots` has the rule.
It wasn't run without the fix, and no test has a runner make the search.
