# Bug 1760: mirrors beyond 32 fail, and don't wait their turn

Status: fixed.

## How it showed

An outside test of backups mirrored 48 disks through one node, and 16 failed.

## Cause

The mirror was opened directly, and not by the function that waits.

## Fix

There is now one way to open a disk, and it waits.

## Tests

`backups::mirrors::a_transfer_waits_its_turn_at_the_second_site` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
