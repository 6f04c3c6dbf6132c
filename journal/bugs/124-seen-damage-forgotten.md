# Bug 124: health returns to `ok` with a copy that a check has found rotten

Status: fixed.

## How it showed

A review of bug 67's fix ran three cases, each after a plain check had found a rotten copy.

- Its drive hung, and the copy was made afresh on another. When the drive came back, the node dropped the good copy and kept the rotten one.
- The node's data directory was replaced, and its drives kept.
- The list of such copies was unreadable at a restart, and the drive opened late.

Each time the finding was forgotten.

## Cause

The list belonged to the node, and named objects. But damage belongs to one copy on one drive.

## Fix

Each drive has its own list, loaded with its store (`drives/seen_damage.rs`). A reading clears only the finding that it began with. Before two copies are united on a drive whose own is listed, that one is read and its damage marked, so the other mends it.

## Cost

Format: `seen-damage` is on the drive that has the copy. If that drive is full or stalls just then, the finding is in memory until a later try saves it.

## Tests

`copies::seen_damage_on_drives` in the simulator. The three cases fail without the fix, and the first also without the marking. A fourth, with only an unreadable list, fails if such a list is taken for empty. A unit test in `drives` has a list that is too long.
`damage_that_was_found_on_a_full_drive_is_saved_once_there_is_room` fails if a failed save isn't tried again.

A copy that a check finds missing needs no such list. Only a reading shows damage, but recovery compares the very indexes that a check asks, after every restart, ruined copy or change of drives. The test is
`a_copy_that_a_check_finds_missing_keeps_health_from_ok_across_restarts_until_it_is_made`.

## Attack

A tester rotted a block on one of a real node's two drives, and ran `check`. Health stayed `degraded` across a crash. When that drive was drained, health became `ok`, and a full check found the copy mended. Nothing was found.
A hung drive and an unreadable list weren't tried, and a try with a replaced data directory showed nothing, since its three nodes waited for `confirm-voter`.
