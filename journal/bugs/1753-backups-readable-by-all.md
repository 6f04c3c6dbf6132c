# Bug 1753: backups in an existing directory can be read by every user

Status: fixed.

## How it showed

An outside test of backups used a directory of mode 755, as a mount point has.

## Cause

Only a directory that `create` made was private.

## Fix

`create` makes the four folders in it with mode 700, and takes other users' rights from those that exist. A group's rights are left, since only an operator can tell whether they were meant. A second account that read a store as "other" now needs the group.

## Tests

`backups::stores::backups_in_a_shared_directory_are_private_and_other_programs_files_stop_nothing` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
