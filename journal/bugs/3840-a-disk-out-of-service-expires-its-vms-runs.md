# Bug 3840: runs of part of a VM expire every backup of the whole VM

Status: fixed.

## How it showed

An outside test restarted a runner while one disk of a VM was out of service. The VM was grouped by its reservations' owner. Its other disk was then taken alone, and every backup that it had in common with the first was pruned, just when those were needed. That broke E3. No release had it.

## Cause

Unknown was taken for absent. A runner learns a disk's owner by asking the disk, so one that didn't answer was no part of the VM. Runs of the one disk that was left counted as whole, and as followers of the runs of two. A stopped VM, which has no reservations, looks the same.

## Fix

A run now names its disks, by a hash. It expires only if all its disks are among those that are being judged, or behind runs of the very same disks. So a VM that loses a disk for good keeps the last runs that had it, until an operator prunes them.

Expiring nothing while any disk is unknown was only thought about. One stopped disk would then fill the store for 40,000, and it wouldn't cover a stopped VM.

## Tests

`runs_of_fewer_disks_never_take_the_place_of_the_whole_vms`. It wasn't run without the fix; the outside test's script was.
