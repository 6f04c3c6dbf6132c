# Bug 2279: moving three folders by copying stops disks that were busy when the nodes stopped

Status: open.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** If every node is stopped under load, and three or more data directories are then moved by copying, busy disks can stop with "two histories". Run `kelpie cluster accept-loss --keep` with the nodes of both sides, which loses no write. To avoid it, move two at a time.

## How it showed

In an outside test of [bug 1728](1728-later-folder-is-taken-up.md)'s fix, whose cost it is. Five nodes were stopped in turn while guests wrote, and the first three folders were copied. All four disks waited (2 runs of 2). Idle ones didn't.

## Cause

The last two keepers took records that were never answered. Two hosts that were left out of a restore have the same bits, and their records are undone. So have two sound hosts beside one copy that is old and two that aren't, and there the records were saved.

## Fix

None is possible without an operator: dropping the records is wrong in the third case, and keeping them in the second.

## Tests

`left_out::moving_three_folders_after_an_unanswered_write_needs_no_choice` is expected to fail.
