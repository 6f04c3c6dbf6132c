# Bug 282: one voter of three that was rolled back removes the other two without `--yes`, and every disk goes back

Status: fixed.

## How it showed

In the simulator. Three hosts became twelve. The first was restored from a snapshot of its volume, from before that, and heard nobody. Its `status` advised removing the other two, and that was accepted as harmless.
It was then a cluster of its own, with every disk as of the snapshot. One folder had been rolled back.

## Cause

The stakes were worked out on its old epoch, in which two losses cost nothing. [Bug 130](130-removed-a-second-time.md)'s rule needs a sign of the restore, and [bug 240](240-sole-voter-removed-by-a-stale-survivor.md)'s a sole voter.

## Fix

A removal that would leave one voter is not harmless if that voter has been rebooted since the epoch listed it (`node/src/stakes/mod.rs`). Without `--yes` it changes nothing, and says what to check.
With `--yes` it goes on, since the survivor sees just what it would after a power cut that took the other two, and only the operator can know.

If two voters are left, it takes two rollbacks, and looks like the loss of one host in a power cut. That is among what is left of bug 130.

## Cost

After a power cut from which one host of three returns, the removal takes `--yes` though nothing is lost. The stakes have one more field, `last_voter`.

## Tests

`a_survivor_that_may_be_behind_gives_up_both_other_voters_only_with_yes` failed without the fix, since the removal was accepted. `the_last_of_three_hosts_needs_yes_to_remove_the_others_only_if_it_was_rebooted` follows the advice and reads the data, and needs no `--yes` after a mere restart.

## Attack

A review had the survivor remove the other two one at a time, both at once in two commands, and after a `confirm-voter`. Each was refused. The needless `--yes` is [bug 382](382-harmless-removal-needs-yes.md).
