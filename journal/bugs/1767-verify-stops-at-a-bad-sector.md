# Bug 1767: `verify` stops at a bad sector, and names no backup

Status: fixed.

## How it showed

An outside test of backups made one pack give `EIO`.

## Cause

Any error of the store ended the command.

## Fix

After an error it asks for one other file. If the store answers, the error is that file's, and is reported with its backups.

## Tests

`backups::stores::verify_names_the_backup_of_an_unreadable_file_and_goes_on` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
