# Bug 1743: replacing a disk while its mirror job waits deletes the only copy

Status: fixed.

## How it showed

An outside test of backups deleted the original and made it again while a transfer waited for the second site.

## Cause

The id was read once, and all later steps went by name. By reading, a backup could likewise get one disk's data and another's labels.

## Fix

`disks::Disk` is made by the one look-up of a name, and is how backups, restores and mirrors change and open disks. Each ticket, listing and session is checked against its id. That costs about ten more small calls for each transfer.

## Tests

`backups::mirrors::a_mirror_keeps_its_last_copy_of_a_disk_whose_name_changes_hands_during_a_transfer` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does. Its first version tried every third step, and passed with 0.2.0 too.
