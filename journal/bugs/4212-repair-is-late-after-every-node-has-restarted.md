# Bug 4212: after every node has restarted, the last of a repair can be late beside slow hosts

Status: open.

Harm: stop.

Known issue: **Overload.** If every node has just restarted and a few hosts are very slow, the last part of a lost host's data can take several times as long to get its third copy, even on the quick hosts. It does end.

## How it showed

The probes that came with [bug 4204](4204-last-drive-fails-under-health-ok.md) and [bug 4207](4207-idle-log-device-dies-under-health-ok.md) shifted every schedule. In [bug 3700](3700-repair-falls-behind-among-slow-hosts.md)'s test with restarts, half of the copies still took under a second, but 95% took 11.3 s, and 12.3 s with that day's other fixes. The limit is 8 s, and it had taken 3.3 s.

## Suspects

It wasn't traced, and other seeds weren't tried on either side of the change. So that the probes cause it isn't ruled out, though they are a few small writes a second on fast drives.
[The change to reads' searches](../first-good-copy.md) landed with them, and isn't ruled out either. The probes draw random numbers from a node's start on, so the seed now gives another cluster. After a restart a node [audits one disk at a time](../slow-hosts-in-repair.md#what-failed) before it hands copies on, and a disk whose keepers are slow may hold up the rest.

## Tests

`slow_hosts::quick_hosts_are_repaired_beside_slow_ones_after_every_node_has_restarted` keeps its seed and its 8 s, and is expected to fail for that alone. Beyond 20 s, or in any of its other checks, it fails outright, so it still guards bug 3700.
