# Bug 113: a VM that has a snapshot over vhost-user can't be migrated or saved

Status: fixed.

## How it showed

A review of [bug 23](23-migration-repeats-a-write.md)'s fix against the guide, which offered live migration over vhost-user, and made no exception for snapshots.

## Cause

A guest is served by another QEMU only on a hand-over in its disk's log. A snapshot has no log, and any number of guests. So the node didn't offer QEMU the logging that it needs to migrate.

## Fix

The log of the snapshot's disk keeps the latest 256 hand-overs of its snapshots' guests (`front/device.rs`), made on the same terms as a disk's. An arrival is held until its rings match one. Such guests can't write, so none displaces another, and a boot commits nothing.
Guests of one image make the same requests, so each ring gets a random number as it stops, which the hand-over covers.

## Cost

- Each stop of such a guest's rings commits a record. Format: that record, and up to 2 KiB in checkpoints.
- A saved VM is held, as a stranded one is, if 256 later stops have been recorded for snapshots of the same disk. So is a guest none of whose rings had a spare entry for the number. Only the node's log reports a snapshot's stranded guest.

## Tests

`a_guest_with_a_snapshot_can_be_migrated` fails without the fix, and `a_guest_with_a_snapshot_is_not_served_without_a_hand_over_of_its_own` without the random number.
`a_guest_migrates_with_a_snapshot_of_a_disk_that_another_has_reserved` has a real guest, and `only_the_latest_hand_overs_of_snapshots_are_kept` checks the bound.
