# Bug 2645: `snapshot-revert` loads a guest's memory beside a read-only disk that has been written

Status: fixed.

## How it showed

An outside test of VMs reverted a domain with a local qcow2 file and a Kelpie disk with `<readonly/>`, which a tool had written since. The guest read old bytes from its cache, and new ones from the disk.

## Cause

The fix of [bug 1996](1996-revert-onto-another-snapshot.md) took every disk but a Kelpie snapshot to go back with an internal snapshot. One that is read-only, or under an overlay, doesn't.

## Fix

Only a disk that the guest writes directly is let through, and only for an internal snapshot.

The cost is that a domain with any other Kelpie disk over NBD can't be reverted to a running state, since nothing recorded its version. libvirt 9.0 ends a running domain's QEMU first, so a refusal leaves it stopped.

## Tests

`a_domain_is_not_reverted_beside_a_read_only_disk_that_may_have_been_written` fails without the fix. An overlay wasn't tried. The script that first showed the bug no longer does.
