# Bug 2600: after a node joins another's host, a removal loses data without `--yes`

Status: fixed.

## How it showed

In an outside test of removals. n2 was restarted with the `host` of n1, as `status` advises for nodes that share a machine. Before its copies had been spread, that host and one more died. `member remove` listed nothing, and health became `ok` with 30 of 2,000 objects gone (3 runs of 3, of which two had a limit on recovery).

## Cause

Losses are counted by host, since everything was on three at the last all-clear. The restart was charged to the node's new host, so three nodes with all the copies of an object counted as two hosts.

## Fix

A restart is charged to the host that the node had, by which its copies were placed. That host stays among the losses until the next all-clear. Removals, maintenance and the survey all go by that one list.

The copies are still lost with those two hosts, but the removal now names the disks, and health isn't `ok`.

## Tests

`stakes::a_node_that_has_joined_another_host_counts_apart_until_its_copies_are_spread` fails without the fix.
