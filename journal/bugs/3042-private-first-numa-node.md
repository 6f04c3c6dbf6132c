# Bug 3042: a relay in a container trusted a first NUMA node that wasn't shared

Status: fixed.

## How it showed

A review of what Kelpie assumes of QEMU found it. The node was in a container, the guest's first NUMA node was private, and its rings were in the second. A write from the first was answered, and the disk had other bytes, in 3 runs of 3.

## Cause

A relay that couldn't see QEMU's mappings took the lowest memory for shared, on the belief that the rings are there, so that a guest which didn't share it would get no answers. They may be anywhere.

## Fix

[Bug 2063](2063-private-dimm-saves-zeros.md)'s: such a relay doesn't start.

## Tests

`a_qemu_whose_mappings_cannot_be_seen_is_refused_at_its_start`. The script that showed it now stops at its control, whose QEMU is refused too.
