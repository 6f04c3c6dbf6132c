# Bug 624: `disk attach` and `member remove` of that node both succeed

Status: open.

Harm: error.

Known issue: If a disk is attached at a drained node within moments of that node's `member remove`, both can succeed, without `--yes`. The disk is then reserved at a node that is gone, until `kelpie disk detach --force`. Nothing is lost.

## How it showed

A tester ran the two commands within some 20 ms of each other. Both exited 0 in 6 tries of 12. In either order, one after the other, one is refused.

## Cause

The removal works out what is at stake, and then asks the voters. A reservation is recorded in its disk's log, and nothing orders the two.

## What was tried

Nothing was built. Refusing attaches at a draining node would only narrow the gap, since one may be under way as the drain begins, and would keep VMs off a host for all of a long drain. A fix needs the removal to be announced in an epoch that bars attaches, before it looks for reservations.

## Cost

None.

## Tests

`a_removal_and_an_attach_at_that_node_do_not_both_succeed` is expected to fail.
