# Bug 912: `accept-loss` at two nodes at once splits the survivors

Status: open.

Known issue: if `accept-loss` for three voters runs at two nodes at the same moment, each forces an era of its own, and one of them stops or is shut out. Run it through one node, and repeat it there. Nothing is erased: name the node that is shut out in another `accept-loss`, and start it once with `--rejoin`.

## How it showed

[An attack on eras](../attack-on-eras.md) found it, in the simulator. Three of eight hosts died, all voters, and two survivors got the same command together. One of the two ended, and ten logs waited for it.

## Cause

A forced epoch goes through no round, and a witness notes any number of eras. Rivals used to be settled by their numbers. Now they are siblings, which refuse each other.

## What was tried

Nothing was built. A witness could refuse a second forced era from one epoch, but an attempt that died halfway must then be superseded, which takes ballots. The way back was only read: it is that of [bug 911](911-lost-hosts-of-an-unheard-era.md).

## Tests

`one_loss_that_is_accepted_at_two_nodes_at_once_leaves_one_cluster` is expected to fail.
