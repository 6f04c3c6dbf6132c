# Bug 701: Health is `ok` for a node whose data file is missing, cut short, or from a backup of a running node

Status: fixed.

## How it showed

A tester stopped a node, and removed `store-data-0`, cut it to 1 MiB, or restored the folder from a `cp -a` that was made while a guest wrote. The node started, and health was `ok` within seconds. After two other hosts were emptied, a saved block gave an error.

## Cause

A store believes its log, and reads no block at its start. Recovery compares only what the logs say. So only the scrubber found the damage, which can take 14 days.

## First fixes

If a store's data files end before a page that isn't spare, or the node [starts on a copy](../../docs/internals/epochs.md#data-directories-that-are-copies) of its data directory, each such drive reads all its copies once (`drives/src/unread.rs`). Damage is marked, and so repaired.
Health isn't `ok` until then. The doubt is saved in `seen-damage` before the drive serves, so it outlasts a restart.

Each `--drive` has a sign of its own too: a file `drive-origin` that holds its own birth time, as a data directory's `origin` does. It is made afresh once the drive serves and any reading has ended, and then every ten minutes.
So a drive that is restored alone is read, however often its node restarts before it opens. A crash or a remount changes no birth time.

The tester's remedy was to list all copies as seen damaged. Those are read at 4 MiB/s, wait for `check --repair`, and count as damaged to other nodes, which after a restore of every host would leave no good copy of anything.

## What those left

The signs need birth times. A backup that is copied over a drive's files in place keeps theirs, so it is told only if `drive-origin` was made afresh after the backup. A backup from a release without that file isn't told either.
The doubt is also lost if the node dies in the moment between opening a short store and saving it, or before the store in a restored data directory has opened but after its `origin` is renewed. Those two are only read.

## What was tried

The two fixes above were built. The second fails for a backup that is copied back in place at once, as its test shows, and a shorter interval would only narrow that. Reading every drive at every start would close all, and keep health from `ok` for hours after each upgrade.

## Fix

A store notes its files' change times when it is at rest or closes, and a start that finds others reads all its copies ([the decision](../whole-stores.md)). That replaces both signs above, and needs no birth times.
The doubt can't be lost any more, since it is the lack of a note, and none is made until the reading has ended.

## Cost

A store that is being written at a crash or a power cut is read too, and so is every store at the upgrade: six hours for 4 TiB, during which it serves and health isn't `ok`.

## Tests

In `sim/unread_copies.rs`, `health_is_not_ok_until_a_backup_that_was_copied_over_a_drive_at_once_is_made_good` was the expected failure. `no_crash_during_a_start_makes_a_restored_store_pass_for_whole` has the crashes that had only been read.
`a_busy_store_is_read_after_a_crash_and_not_after_a_clean_stop` and `a_drive_at_rest_is_not_read_after_a_crash_or_a_power_cut_nor_twice_after_a_restore` guard the other side.

## Attacks on the first fixes

This was before drives had signs of their own. A tester killed two of five real nodes ten times under load, and no store was taken for short. A data file that was removed, one that was cut short, and a backup of a running node each began one reading, which two later restarts didn't repeat.
Health became `ok` each time, `check` found nothing degraded or lost, and every block read well after two other hosts were emptied. Nothing was found.
The fix changed two unit tests only by a new argument.

Another tester attacked the drives' own signs, on five real nodes. One drive was backed up file by file while a guest overwrote blocks, and restored alone, with `cp -a` and with `tar`. Where the data file had grown meanwhile, the backup's was lengthened, since the rule for short files tells it otherwise.
Before the fix health was `ok` at once, and `check` found 12 objects degraded, in both runs. With it the drive was read once, and `check` found none. The same held with twelve kills during the node's start, and for a backup that `drive add` brought in at another path. One that was copied back in place after ten minutes was read too.

No reading began after 16 quick restarts, four remounts of ext4 (two after an aborted journal), a read-only mount, `chown`, `touch`, or a drain, removal, renaming and adding of a drive.
Just before the ten-minute renewal, five drives of one node were frozen, filled to 720 KiB free, emptied, unmounted and made read-only. Each showed its usual state, no file appeared in the emptied or unmounted folder, and all served again with no reading. A guest saw no error. Nothing was found. A renewal that fails for lack of room was only read.

`a_drive_that_was_held_back_is_served_once_a_keeper_returns` still compared every slot exactly, but covered less. It used to have a slot that only the three lost hosts held, and asserted so. After the fix another host held each of its 20 slots, and nothing asserted that both kinds occur.

That is mended, for all six tests in `sim/salvage/early_returns.rs` that lose three keepers. If none of the 20 slots is held by the three alone, they also write the first that is, on a disk of 4 GiB instead of 1 GiB, and they assert that both kinds occur. With their seed, all six need that slot. Their seed and limits are the same.

A model that didn't write that change (3391e9c1) read it, and found the tests at least as strict as before it, and as before the fix. They weren't run for this review.
No test, assertion, seed or time limit was dropped or changed for a looser one. Each still reads the first 20 slots, and any added one, and compares all exactly. What a slot should hold comes from what was written, not from a read.
The held-back drive's test again needs a slot that only the three held to read 1, and the others 2. The assertions that both kinds occur are new to the other five.
