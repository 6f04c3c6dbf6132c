# Bug 4370: a week's first run takes the place of runs that have more disks

Status: fixed.

## How it showed

Two outside tests, by models. One of backups read that a run of one disk, taken while its VM was stopped, could become a week's first, and expire that week's only whole run. One of other systems' bug reports added a disk to a scheduled VM. The old disk kept 5 runs and the new one 32, and none from that period restored the VM.

## Cause

A follower had to have every disk of the run that it let go, and a week's first didn't. On the old disk the whole runs went. On the new disk they then lacked their partners, and so none stood in for another.

## Fix

One rule, `covers`, now says whether a run has all of another's disks, for followers and stand-ins alike. It only adds a condition for expiry.

## Cost

A week or month in which a VM gains a disk keeps one more run.

## Tests

`a_weeks_first_run_stands_in_for_no_run_that_has_more_disks`.

The fix's first tests were seen to fail without it.
