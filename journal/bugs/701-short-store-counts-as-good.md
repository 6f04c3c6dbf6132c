# Bug 701: Health is `ok` for a node whose data file is missing, cut short, or from a backup of a running node

Status: partly fixed.

Known issue: if a file-by-file backup of a running node's `--drive` is copied over that drive's files in place, and the node ran for less than ten minutes after the backup, or if the file system has no birth times, health is `ok` although some of its blocks are missing, until the scrubber reaches them. Two more losses can then lose saved data. Run `kelpie check --repair` after any restore.

## How it showed

A tester stopped a node, and removed `store-data-0`, cut it to 1 MiB, or restored the folder from a `cp -a` that was made while a guest wrote. The node started, and health was `ok` within seconds. After two other hosts were emptied, a saved block gave an error.

## Cause

A store believes its log, and reads no block at its start. Recovery compares only what the logs say. So only the scrubber found the damage, which can take 14 days.

## Fix

If a store's data files end before a page that isn't spare, or the node [starts on a copy](../../docs/epochs.md#folders-that-are-copies) of its data directory, each such drive reads all its copies once (`drives/src/unread.rs`). Damage is marked, and so repaired.
Health isn't `ok` until then. The doubt is saved in `seen-damage` before the drive serves, so it outlasts a restart.

Each `--drive` has a sign of its own too: a file `drive-origin` that holds its own birth time, as a data directory's `origin` does. It is made afresh once the drive serves and any reading has ended, and then every ten minutes.
So a drive that is restored alone is read, however often its node restarts before it opens. A crash or a remount changes no birth time.

The tester's remedy was to list all copies as seen damaged. Those are read at 4 MiB/s, wait for `check --repair`, and count as damaged to other nodes, which after a restore of every host would leave no good copy of anything.

## What is left

The signs need birth times. A backup that is copied over a drive's files in place keeps theirs, so it is told only if `drive-origin` was made afresh after the backup. A backup from a release without that file isn't told either.
The doubt is also lost if the node dies in the moment between opening a short store and saving it, or before the store in a restored data directory has opened but after its `origin` is renewed. Those two are only read.

## What was tried

The two fixes above were built. The second fails for a backup that is copied back in place at once, as its test shows, and a shorter interval would only narrow that. Reading every drive at every start would close all, and keep health from `ok` for hours after each upgrade.

## Cost

After a restore, even of a stopped node, or a copying of its folder or of one drive, health isn't `ok` until its drives have been read, at up to 200 MiB/s each: six hours or more for 4 TiB. A restart begins that again. The node serves meanwhile.
Each `--drive` has one small synced write every ten minutes.
Format: another form of `seen-damage`, the file `drive-origin`, and plain bytes for the time in `origin`. Protocol: a flag in a node's report. Neither version was raised again.

## Tests

In `sim/unread_copies.rs`: `health_is_not_ok_until_a_data_file_that_was_lost_or_cut_short_is_made_good`, `health_is_not_ok_until_a_backup_of_a_running_node_is_made_good` and `a_restart_does_not_end_the_reading_of_a_restored_store`. All three fail without the fix, and the tester's cases pass with it.
For a drive's own sign: `health_is_not_ok_until_a_backup_of_one_running_drive_is_made_good`, which was the expected failure, `health_is_not_ok_until_a_backup_that_was_copied_over_a_drive_is_made_good` and `a_restored_drive_is_read_although_its_node_restarts_before_it_opens`.
`a_drive_is_not_read_after_a_crash_or_a_power_cut_nor_twice_after_a_restore` guards the other side. `health_is_not_ok_until_a_backup_that_was_copied_over_a_drive_at_once_is_made_good` is expected to fail.
Bug 712's `a_drive_that_was_held_back_is_served_once_a_keeper_returns` had the placement of one seed written into it, which the new file's I/O changed. It now expects in each slot what it last saved there.

## Attack

This was before drives had signs of their own. A tester killed two of five real nodes ten times under load, and no store was taken for short. A data file that was removed, one that was cut short, and a backup of a running node each began one reading, which two later restarts didn't repeat.
Health became `ok` each time, `check` found nothing degraded or lost, and every block read well after two other hosts were emptied. Nothing was found.
The fix changed two unit tests only by a new argument.

Another tester attacked the drives' own signs, on five real nodes. One drive was backed up file by file while a guest overwrote blocks, and restored alone, with `cp -a` and with `tar`. Where the data file had grown meanwhile, the backup's was lengthened, since the rule for short files tells it otherwise.
Before the fix health was `ok` at once, and `check` found 12 objects degraded, in both runs. With it the drive was read once, and `check` found none. The same held with twelve kills during the node's start, and for a backup that `drive add` brought in at another path. One that was copied back in place after ten minutes was read too.

No reading began after 16 quick restarts, four remounts of ext4 (two after an aborted journal), a read-only mount, `chown`, `touch`, or a drain, removal, renaming and adding of a drive.
Just before the ten-minute renewal, five drives of one node were frozen, filled to 720 KiB free, emptied, unmounted and made read-only. Each showed its usual state, no file appeared in the emptied or unmounted folder, and all served again with no reading. A guest saw no error. Nothing was found. A renewal that fails for lack of room was only read.

`a_drive_that_was_held_back_is_served_once_a_keeper_returns` still compared every slot exactly, but covered less. It used to have a slot that only the three lost hosts held, and asserted so. After the fix another host held each of its 20 slots, and nothing asserted that both kinds occur.

That is mended, for all six tests in `sim/salvage/early_returns.rs` that lose three keepers. If none of the 20 slots is held by the three alone, they also write the first that is, on a disk of 4 GiB instead of 1 GiB, and they assert that both kinds occur. With their seed, all six need that slot. Their seed and limits are the same.

A reviewer who didn't write that change (3391e9c1) read it, and found the tests at least as strict as before it, and as before the fix. They weren't run for this review.
No test, assertion, seed or time limit was dropped or changed for a looser one. Each still reads the first 20 slots, and any added one, and compares all exactly. What a slot should hold comes from what was written, not from a read.
The held-back drive's test again needs a slot that only the three held to read 1, and the others 2. The assertions that both kinds occur are new to the other five.
