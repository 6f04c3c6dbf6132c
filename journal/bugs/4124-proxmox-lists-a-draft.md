# Bug 4124: Proxmox lists a killed import's draft as a volume

Status: fixed.

## How it showed

In [an outside test](../outside-drivers.md), `volume_import` was killed part of the way through 64 MiB. `list_images` then gave `vm-100-disk-7.importing-0006c523273abb57` as a volume of VM 100, of the full size and with 16 MiB of the data. That broke C20. No release had it.

## Cause

A draft's name begins as its disk's will, and so was a valid volume's.

## Fix

No volume can have the name of an import's or a restore's draft. A repeat under the same name deletes the draft. Otherwise it stays in `kelpie disk list`, for an operator to delete.

## Tests

`the_draft_that_a_killed_import_or_restore_leaves_is_no_volume`.
