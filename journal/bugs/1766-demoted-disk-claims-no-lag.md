# Bug 1766: a demoted disk is "0 s behind its original"

Status: fixed.

## How it showed

An outside test of backups demoted a disk and looked at it before any transfer.

## Cause

The lag was the age of the newest snapshot, which was the demotion's own.

## Fix

It is null while the newest is `demoted-...`. That goes by the name, since the log doesn't say which snapshots were received. A program that demotes through the API should name its snapshot so.

## Tests

`backups::mirrors::a_mirror_follows_its_disk_refuses_writers_and_takes_over_and_back` fails for this with 0.2.0's program. The script that first showed it no longer does.
