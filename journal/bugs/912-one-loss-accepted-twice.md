# Bug 912: `accept-loss` at two nodes at once splits the survivors

Status: fixed.

## How it showed

[An attack on eras](../attack-on-eras.md) found it, in the simulator. Three of eight hosts died, all voters, and two survivors got the same command together. One of the two ended, and ten logs waited for it.

## Cause

A forced epoch goes through no round, and a witness notes any number of eras. Rivals used to be settled by their numbers. Now they are siblings, which refuse each other.

## Fix

Every member must answer the command or be named in it, so both nodes know the same survivors. Each sends its forced epoch to the one with the lowest id, which takes on the first and refuses the second.
Choosing and adopting are one step there, so no attempt is left half done, and no ballots are needed. Two commands that name different hosts across a partition still give two clusters, as they must.

## Tests

`one_loss_that_is_accepted_at_two_nodes_at_once_leaves_one_cluster` passes with its schedule unchanged.
