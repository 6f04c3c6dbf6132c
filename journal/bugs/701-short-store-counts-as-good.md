# Bug 701: Health is `ok` for a node whose data file is missing, cut short, or from a backup of a running node

Status: partly fixed.

Known issue: if only a `--drive` is restored from a file-by-file backup that was made while its node ran, or a whole node is on a file system with no birth times, health is `ok` although some of its blocks are missing, until the scrubber reaches them. Two more losses can then lose saved data. Run `kelpie check --repair` after any restore.

## How it showed

A tester stopped a node, and removed `store-data-0`, cut it to 1 MiB, or restored the folder from a `cp -a` that was made while a guest wrote. The node started, and health was `ok` within seconds. After two other hosts were emptied, a saved block gave an error.

## Cause

A store believes its log, and reads no block at its start. Recovery compares only what the logs say. So only the scrubber found the damage, which can take 14 days.

## Fix

If a store's data files end before a page that isn't spare, or the node [starts on a copy](../../docs/epochs.md#folders-that-are-copies) of its data directory, each such drive reads all its copies once (`drives/src/unread.rs`). Damage is marked, and so repaired.
Health isn't `ok` until then. The doubt is saved in `seen-damage` before the drive serves, so it outlasts a restart.

The tester's remedy was to list all copies as seen damaged. Those are read at 4 MiB/s, wait for `check --repair`, and count as damaged to other nodes, which after a restore of every host would leave no good copy of anything.

## What is left

Only the data directory has an `origin` file, and that needs birth times. The doubt is also lost if the node dies in the moment between opening a short store and saving it, or restarts before a restored drive has opened.

## What was tried

Only the fix above was built. An `origin` file on each drive would close the first case, but would have to be renewed as often as the data directory's to tell a copy made in place. Reading every drive at every start would close all, and keep health from `ok` for hours after each upgrade.

## Cost

After a restore, even of a stopped node, or a move of its folder, health isn't `ok` until its drives have been read, at up to 200 MiB/s each: six hours or more for 4 TiB. A restart begins that again. The node serves meanwhile.
Format: another form of `seen-damage`. Protocol: a flag in a node's report. Neither version was raised again.

## Tests

In `sim/unread_copies.rs`: `health_is_not_ok_until_a_data_file_that_was_lost_or_cut_short_is_made_good`, `health_is_not_ok_until_a_backup_of_a_running_node_is_made_good` and `a_restart_does_not_end_the_reading_of_a_restored_store`. All three fail without the fix, and the tester's cases pass with it.
`health_is_not_ok_until_a_backup_of_one_running_drive_is_made_good` is expected to fail.

## Attack

A tester killed two of five real nodes ten times under load, and no store was taken for short. A data file that was removed, one that was cut short, and a backup of a running node each began one reading, which two later restarts didn't repeat.
Health became `ok` each time, `check` found nothing degraded or lost, and every block read well after two other hosts were emptied. Nothing was found.
The fix changed two unit tests only by a new argument.
