# Bug 2604: a removal needs no `--yes` though a third keeper has found its record rotten

Status: fixed.

## How it showed

In an outside test of removals. Writes were saved on three keepers, of which two went off. A takeover found a record rotten on the third. `status` advised `member remove` of the two, which listed nothing. After the `accept-loss` that it advised next, 10 of 50 saved writes read back (2 runs of 2). That is three losses, but the third was known.

## Cause

A removal examines the disks only if three hosts may have lost copies. Damage that a running keeper finds was in neither the epoch's losses nor its node's answer.

## Fix

A node counts as such a host while its keeper has lost a seat to damage, or has damage that it hasn't mended. In the second case none of its logs counts as whole. So beside two removed keepers, unmended rot in one log lists the others too.

## Tests

`stakes::a_keeper_that_has_found_damage_counts_as_a_loss_though_it_never_restarted` fails without the fix. No test has damage that only the scrubber has found.
