# Bug 4362: Proxmox gives a new VM another customer's disk, after a rename

Status: fixed.

## How it showed

An outside test of a hosting company's month, by a model, renamed a container's mapped disk to keep it, destroyed the container, and made a VM with the same id. That VM was told to open the old device, and read the first customer's data (D17, C20). No step gave an error.

## Cause

A name was taken for an identity. A device's link keeps its name when its disk is renamed, and the plugin took any link of a volume's name for that volume. `unmap_volume` took `no_such_disk` for success, and left the device.

## Fix

`path` and `qemu_blockdev_options` give a device only if the disk is reserved as this guest's device at this node, and a repeat of `disk map` succeeds. The reservation alone isn't enough: two of a guest's mapped disks may have swapped names. The service compares the link's disk by id, and also refuses a device that has ended.
`unmap_volume` fails if the link is still there, and says what to run. `deactivate_volume` doesn't, so that the next guest of that id can stop.

The driver for Cinder maps only under a volume's first name, and CSI's opens devices by number, so neither has this.

## Cost

Where a link exists, `path` runs three commands, and waits in an outage. It ran none.

## Tests

`a_volume_is_mounted_beside_its_snapshot_and_leaves_its_host_only_when_it_is_unused`. The outside script took any error of `unmap_volume` for its own failure, so it was run with that one step allowed to fail.

The outside script no longer shows it. The test wasn't run without the fix.
