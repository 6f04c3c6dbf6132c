# Bug 2497: while the drives are full, no disk can be backed up

Status: fixed.

## How it showed

An outside test of the operator's tools filled five hosts. `backup create` of an idle disk waited 20 s, and exited 1. That broke S18.

## Cause

A backup begins with a diff, which compared stored inodes. A new snapshot's inode needs room, as in [bug 523](523-clone-waits-for-room.md).

## Fix

The diff from an empty disk is the snapshot's extents, which the disk's writer can give from its tail. If the diff from the last backup is refused for lack of room, the backup is made in full, and says so.

Listing everything in that diff too was ruled out, since restores and mirrors take a diff that isn't empty for a sign of somebody else's writes. So a mirror's later transfers are still refused, which is listed with bug 523.

## Cost

Until room is made, each backup is a full one, and first waits about 20 s if it has a base.

## Tests

`the_data_of_a_snapshot_that_is_taken_while_the_drives_are_full_can_be_listed` and `a_backup_on_full_drives_is_made_in_full_and_outlasts_its_base` failed without the fix. The outside test, which makes a first backup, no longer shows the bug.
