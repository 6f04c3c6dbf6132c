# Bug 508: after a restart of every node, health stays `degraded` while a guest writes all over a large disk

Status: fixed.

## How it showed

A tester of the core found it, on real processes. A guest wrote at random over a disk of 12 TiB, and all five nodes were killed and started. The disks were still being looked over three minutes later. Health was `ok` soon after the guest stopped.

## Cause

The survey walked the whole inode at once, and began again whenever a checkpoint freed a page that it had yet to read.

## Fix

It goes 256 GiB at a time, as `kelpie check` does.

## Cost

A survey has a large disk written back once for each region.

## Tests

`checking::health_returns_after_a_restart_of_every_node_while_a_guest_writes_all_over_a_large_disk` failed without the fix.

## Attack

A tester ran the original case on real processes, with disks of 12 and 64 TiB. Health was `ok` 12 and 13 s after the restart, while the guest wrote a few hundred times a second.
With three drives emptied, the survey still named a 12 TiB disk whose only block was its last. No existing test was weakened.

The survey calls a disk harmed whose write-back has no room: see the attack on [bug 520](520-check-calls-trimmed-data-lost.md).
