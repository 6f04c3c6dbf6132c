# Bug 4000: a writer of 0.3.0 that runs on through a restore replaces restored blocks

Status: fixed.

## How it showed

In a reading of what [bug 3822](3822-old-survivor-hides-the-fork.md) left. [Bug 1728](1728-later-folder-is-taken-up.md)'s page said that a gateway of 0.3.0 doesn't keep its first rule, and no known issue did.

## Cause

A restored holder takes changes from the epoch on that lists it, and relies on the writer's having been confirmed in that epoch. One of 0.3.0 sends them as soon as it has the epoch, unless it has been deposed by then.

## Fix

Before a holder first takes a change or an order to free from a node of 0.3.0, it asks that disk's keepers whether the log may have gone back (`holder/src/older_writers.rs`). That costs a poll for each disk and each start of the holder, only beside an older release.
An order to free a deleted disk has no keepers to ask, so the holder audits that disk instead. Staged writes aren't held up, since they replace nothing.

## Tests

`left_out::older_survivor::its_write_back_replaces_no_restored_block` fails without the fix. Its first form passed 8 seeds without it, presumably because the writer was deposed first, so it now loses the writer's confirmations.
`with_no_restore_the_holders_take_its_write_back_and_free_what_it_deletes` is the ordinary case. No test fails for the orders to free alone. The model `late_writers` has a counterexample without `HolderAsksForOlderWriter`.
