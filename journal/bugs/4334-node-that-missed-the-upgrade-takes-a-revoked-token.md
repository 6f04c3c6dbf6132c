# Bug 4334: a node that missed `cluster upgrade` takes a revoked token

Status: fixed.

## How it showed

An outside test of upgrades, by a model, cut a node off until it was out, upgraded the cluster, and revoked an administrator's token. That node went on taking it.

## Cause

A node skipped its check with the voters if its own epoch had format 11, and that epoch is the very thing that may be old.

## Fix

It checks in every format. A voter of 0.3.0 can't read the question, but its reply names its epoch, which is taken as having no doubts. That is the model's case of a later revocation, where a majority is enough, since the upgrade must be taken on before anything follows it.

The test suggested checking only if the node's epoch lists every member with the new release. That wasn't built, since the list may be old too.

It costs tokens their use while the voters are silent, in format 11 as in 12. The test that held the opposite has lost that assertion. While a voter runs 0.3.0, a revocation that it has accepted and not yet learnt can be missed for that moment.

## Tests

`a_revocation_holds_at_a_node_that_has_missed_the_upgrade`, in the simulator.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
