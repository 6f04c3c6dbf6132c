# Bug 2861: two sites that mirror to each other could deadlock

Status: fixed.

## How it showed

An outside test of operations ran 130 mirror jobs each way between two nodes, with transfers of 8 s. In two runs of two they stopped for good, with no message, and so did backups and exports at both nodes. With all 260 going one way, all finished.

## Cause

The fix of [bug 1760](1760-mirrors-do-not-wait.md) made a transfer wait for its turn at the second site, while it kept its turn at the first. All 32 turns of both nodes ended up with transfers that were waiting for the other's.

## Fix

No command waits for a turn while it has one. A transfer that finds the second site busy closes its original, and tries both again a second later. That also frees the first site's turns for backups while the second is busy.

Taking the turns in the order of the clusters' ids was only thought about. A restored copy of a cluster has the same id, and a node of 0.2.0 tells none.

## Cost

A waiting transfer opens its original once a second, which adds a line to that node's access log.

## Tests

`backups::mirrors::a_transfer_that_waits_for_the_second_site_keeps_no_turn_at_the_first` fails without the fix.
