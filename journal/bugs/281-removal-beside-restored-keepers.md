# Bug 281: beside keepers on copies of their folders, removing the hosts that have a disk's last writes passes as harmless

Status: fixed.

## How it showed

In the case of [bug 241](241-three-copies-beside-sound-voters.md). Three keepers were restored by copying files, and the disk rightly waited for two paused nodes, which alone had its newest roster. Removing those listed nothing at stake, and so needed no `--yes`.

## Cause

The stakes counted every keeper that still had its tenure. All five of the old roster had, though three could tell that they were on copies.

## Fix

In the stakes, a keeper that started on a copy counts as lost until a takeover or a move has seated it again (`log/src/keeper/contents.rs`). If that makes three of a set, with those that are absent or to be removed, the disk is listed.

## Cost

Such a removal takes `--yes` even if the copies are fresh. A keeper's list of its logs has one more field.

## Tests

`old_sets::three_keepers_on_copies_hear_every_member_even_once_an_epoch_lists_them` now checks the stakes too, which were empty without the fix. `a_voter_that_is_gone_can_be_removed_beside_copies_that_are_up_to_date` still needs no `--yes` beside one copy.

## Attack

A review restarted one of the three copies while the disk waited, and the saved write then read as zeros. That takes three losses, and is the limit that [bug 241](241-three-copies-beside-sound-voters.md) states. The needless `--yes` is [bug 382](382-harmless-removal-needs-yes.md).
