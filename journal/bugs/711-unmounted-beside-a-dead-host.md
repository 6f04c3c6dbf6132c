# Bug 711: hosts that start unmounted while another is dead can lose saved writes

Status: open.

Known issue: a node that starts before its data file system is mounted replaces itself, and its real folder then loses its logs. If that happens on two hosts while a third is gone for good, or on one while two are, saved writes can be lost although an intact folder had them. Keep a node from starting unmounted, as the runbook says under "A dead data directory".

## How it showed

A developer varied [bug 710](710-three-unmounted-hosts.md)'s test. One of the three keepers with the last writes is destroyed, and the other two start once on empty folders. After `accept-loss` the slots read as the older data.

## Cause

An unmounted folder looks just like an emptied one, and promise O1 has that take its place unasked. Bug 710's rule counts only replacements, so these two are admitted, and the dead host is the third loss.

## What was tried

Bug 710's rule was built, and doesn't reach this. Two wider ones were thought through, and not built:

- Counting hosts that are down or out. When the voters decide, a dead host looks like one that is slow to boot. So after a power cut two emptied hosts would wait for it even where no log needs it, and a single one for a rack that is switched off.
  Logs wait for a node that isn't admitted, so this would stop disks within two losses. It also misses a host that dies just afterwards.
- Counting removed hosts. The losses don't say whether one was drained first, so one emptied folder after two planned removals could need an operator.

A note outside the data directory could tell an unmounted folder from an emptied one only by its mount point, as for drives. It would have to outlast a reboot, and a node has no such place.

## Tests

`two_hosts_that_start_unmounted_beside_a_dead_one_lose_no_saved_write` is expected to fail.
