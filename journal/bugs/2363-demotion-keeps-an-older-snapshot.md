# Bug 2363: `demoted-...` lacks the disk's last writes

Status: fixed.

## How it showed

An outside test of the operator's tools wrote a disk between the two steps of `disk demote`, and let a mirror job take its snapshot. The command exited 0. Only the job's snapshot, which it would later delete, had the write.

## Cause

The node asks that a disk equal its newest snapshot, whichever that is.

## Fix

The command then compares its own snapshot with the newest. If they differ, it undoes the demotion and exits 1. Having the node insist on the name would have broken programs that demote through the API.

## Tests

`a_demotion_is_refused_if_its_own_snapshot_lacks_the_last_writes` fails without the fix. The outside test's script no longer shows the bug.
