# Bug 240: A `member remove` without `--yes`, at one rolled-back node, replaces the cluster's epoch with an old one

Status: fixed.

## How it showed

In a review of the fix for [bug 65](65-sole-voter-lost.md), in the simulator. One host of three was removed, and nine joined. The voter of that time was switched off, and the other survivor was rolled back and heard nobody.
Its `status` advised removing the voter, which passed as harmless. Two new hosts joined it, a disk read as of the backup, and a write was saved there. When the network was mended the nine took on the forced epoch,
health was `ok`, and that write was gone. One folder had been rolled back.

## Cause

The removal forces an epoch, as only `accept-loss --yes` had done before. The stakes were worked out on the survivor's old epoch, in which nothing was at risk.

## Fix

Giving up a sole voter that doesn't answer is never harmless (`node/src/stakes/mod.rs`), unless the cluster has never had three hosts. Without `--yes` it changes nothing, and says what to check. `status` says that it takes `--yes`.

With `--yes` it does the same as before. The survivor sees just what it would if the voter had died on the day of the backup, so only the operator can know. That is the word that `accept-loss` took before bug 65 was fixed.

## Cost

That removal takes `--yes` even when the survivor is up to date. The stakes have one more field, `sole_voter`.

## Tests

`a_survivor_that_may_be_behind_gives_up_the_sole_voter_only_with_yes` checks the refusal and the advice, and then reads the data. Without the fix the removal was accepted.

## Attack

A review read the change, which only adds a refusal, and found nothing. It ran nothing new.
