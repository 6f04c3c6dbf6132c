# Bug 1769: `create --full` says to repeat the command, and never resumes

Status: fixed.

## How it showed

An outside test of backups cut it off three times. Each try left a snapshot, and the fourth sent everything.

## Cause

`--full` looked for no base.

## Fix

It takes a base whose whole chain is of interrupted runs, so it still shares no file with any backup.

## Tests

`backups::interruptions::a_killed_full_backup_resumes_and_depends_on_no_earlier_one` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
