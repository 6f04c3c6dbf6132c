# Bug 2113: `status` doesn't name a disk whose list of snapshots is lost

Status: fixed.

## How it showed

An outside test of [the one judge of losses](../judging-losses.md) replaced every drive under a disk with 300 snapshots. `status` said that nothing had been found lost. No release had this.

## Cause

Such a disk can't be taken over, and the survey now took every error for unknown.

## Fix

After an error, the survey loads the checkpoint itself, and judges the list that it can't read. `check` was left for [bug 2421](2421-no-way-out-of-a-lost-snapshot-list.md).

## Tests

`false_losses::a_disk_whose_list_of_snapshots_is_gone_is_called_a_loss`, which wasn't run without the fix.
