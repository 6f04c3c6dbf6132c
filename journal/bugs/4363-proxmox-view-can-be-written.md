# Bug 4363: a snapshot's device under Proxmox can be written, and the next job reads the change

Status: fixed.

## How it showed

An outside test of a hosting company's month, by a model, wrote to a container's mapped snapshot, and killed that job. The next job read the write as part of the snapshot (D8, C20).

## Cause

A view is an ordinary clone, mapped for writing, and one that is there already is used again.

## Fix

The plugin makes a view's device read-only before it gives out the path. Views have new names, so none that 0.4.0 left is used.
pve-container (045dd6d) mounts snapshots and templates with `ro,noload`, and qemu-server opens TPM state for a backup with `read-only=on`.

Making a new view for each job was only thought about. Two clones of one template may be under way at once, and the second would take the first's device.

## Tests

`a_volume_is_mounted_beside_its_snapshot_and_leaves_its_host_only_when_it_is_unused`.

The outside script no longer shows it. The test wasn't run without the fix.
