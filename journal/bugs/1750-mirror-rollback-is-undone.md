# Bug 1750: a rollback of a mirror is ignored, and then undone

Status: fixed.

## How it showed

An outside test of backups rolled a mirror back to its `demoted-...` snapshot. That exited 0, but it read as before, and `promote` undid it.

## Cause

A mirror reads as its newest snapshot. A rollback changes only the live inode, which looks like an unfinished transfer.

## Fix

A mirror can be rolled back only to its newest snapshot. The refusal names `disk promote`, after which any rollback works. No record has changed.

## Tests

`backups::mirrors::a_mirror_follows_its_disk_refuses_writers_and_takes_over_and_back` checks the refusal and the way out. With 0.2.0's program it fails earlier, for bug 1766. The script that first showed it no longer does.
