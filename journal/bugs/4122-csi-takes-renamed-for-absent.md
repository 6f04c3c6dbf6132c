# Bug 4122: CSI takes a renamed disk for a missing one

Status: fixed.

## How it showed

[An outside test](../outside-drivers.md) found two ways. Both broke K1, and no release had them.

- A volume was made from a snapshot while the snapshot's own volume was being deleted. `CreateVolume` said `NOT_FOUND` in 13 of 49 such races, though the snapshot was there.
- A disk that an operator had made was published, and then renamed. `ControllerUnpublishVolume` and `DeleteVolume` succeeded, and the disk stayed reserved. `ControllerPublishVolume` said `NOT_FOUND`.

## Cause

Unknown was taken for absent. A delete that keeps snapshots changes the disk's name, and the refusal of the old one was passed on. And a renamed disk was looked for by a label that only the driver's own disks have.

## Fix

That refusal is now `ABORTED`, and the repeat looks the source up by its id. A disk that isn't under its name is looked for by its id, among all that the token can see.

## Cost

A call for a volume that is renamed or gone fetches a listing of all those disks. That wasn't timed among 40,000.

## Tests

`a_snapshot_whose_disk_keeps_changing_its_name_is_never_said_to_be_missing` and `a_disk_that_an_operator_made_is_still_its_volume_after_a_rename`.
