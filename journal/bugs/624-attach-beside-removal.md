# Bug 624: `disk attach` and `member remove` of that node both succeed

Status: fixed.

## How it showed

A tester ran the two commands within some 20 ms of each other. Both exited 0 in 6 tries of 12. In either order, one after the other, one is refused.

## Cause

The removal works out what is at stake, and then asks the voters. A reservation is recorded in its disk's log, and nothing orders the two.

## Fix

An attach or migration to a node that is draining or out ends by ordering the removal of nobody. That supersedes any removal under way, whose repeat sees the reservation. If the removal came first, the attach takes its part back and exits 3, and a repeat finds no such node. Release 0.2.0 understands that order.

At first a repeat with the same ticket stayed unknown for ever once the part had been taken back, which 2 of 40 seeds with `--chores` showed. It now finds no such node too.

Refusing attaches at a draining node would only have narrowed the gap, and would keep VMs off a host for all of a long drain.

Nothing orders the two if the node is dead and neither draining nor out, or if the attach can't reach the voters. The first has no VM to stop, and in the second a VM must still be able to start.

## Cost

An epoch for each such attach. A removal of any node that is under way then starts again.

## Tests

`a_removal_and_an_attach_at_that_node_do_not_both_succeed` was this bug's expected failure.
