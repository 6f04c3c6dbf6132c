# Bug 69: `member remove` falsely says that saved writes would be lost

Status: fixed.

## How it showed

A log moved, and two keepers left it. After a power cut one keeper was rolled back to before the move, and another never returned. `status` advised `member remove`, which refused without `--yes`, saying that the disk would lose three keepers.

## Cause

The stakes were worked out for every roster that any keeper had. In the rolled-back keeper's old one, the two that had retired counted as lost.

## Fix

Each log is judged by its newest roster alone, pointers included, and with the very test that a takeover uses (`Remainder` in `crates/disk/node/src/stakes`).

## Cost

A node's answer about its holdings now carries whole rosters, and its pointers.

## Tests

`stakes::a_removal_within_two_losses_is_harmless_although_a_keeper_has_gone_back_to_before_a_move`, in the simulator, which also checks that a true loss of three is reported. It failed without the fix.
On real processes, the original removal now succeeds without `--yes`, and the last write is there.

## Attack

A review ran a rollback to before a deletion, which raised another false alarm ([bug 129](129-deleted-disk-at-stake.md)). It also found that the stakes and the takeover disagreed about a roster that is known to be old
([bug 128](128-old-roster-after-removal.md)), and a removal that passes as harmless on an old epoch ([bug 130](130-removed-a-second-time.md)).
