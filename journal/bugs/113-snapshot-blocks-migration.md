# Bug 113: a VM that has a snapshot over vhost-user can't be migrated or saved

Status: partly fixed.

Known issue: a saved VM that has a snapshot over vhost-user can't be restored once 256 other QEMUs with snapshots of the same disk have paused, rebooted or ended. Its QEMU then waits for ever, and only the node's log says why. Give such a VM a clone.

## How it showed

A review of [bug 23](23-migration-repeats-a-write.md)'s fix against the guide, which offered live migration over vhost-user, and made no exception for snapshots.

## Cause

A guest is served by another QEMU only on a hand-over in its disk's log. A snapshot has no log, and any number of guests. So the node didn't offer QEMU the logging that it needs to migrate.

## Fix

The log of the snapshot's disk keeps the latest hand-over of each of 256 of its snapshots' guests (`front/device.rs`), made on the same terms as a disk's. An arrival is held until its rings match one. Such guests can't write, so none displaces another, and a boot commits nothing.
Guests of one image make the same requests, so each ring gets a random number as it stops, which the hand-over covers.

## Cost

- Each stop of such a guest's rings commits a record. Format: that record, and up to 6 KiB in checkpoints.
- A saved VM is held, as a stranded one is, if 256 other QEMUs have since stopped a device with a snapshot of the same disk. No bounded record can do better, since nothing tells the node that a paused guest was saved. Only the node's log reports a snapshot's stranded guest.

## Tests

`a_guest_with_a_snapshot_can_be_migrated` fails without the fix, and `a_guest_with_a_snapshot_is_not_served_without_a_hand_over_of_its_own` without the random number.
`a_guest_migrates_with_a_snapshot_of_a_disk_that_another_has_reserved` has a real guest, and `only_the_latest_hand_overs_of_snapshots_are_kept` checks the bound.
`a_saved_guest_with_a_snapshot_is_restored_however_many_others_have_stopped_since` is expected to fail.

## Attack

A review ran two cases that stranded a guest with no fault: [bug 206](206-ring-without-its-random-number.md) and [bug 208](208-guest-evicts-hand-overs.md).
By reading, a snapshot's guest can't take the disk's log from its writer or end its attachment, since a hand-over is a command that is sent to that writer. It can add a small record for each reset of its device, as a disk's own guest can.
