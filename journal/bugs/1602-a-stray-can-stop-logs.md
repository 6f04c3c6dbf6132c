# Bug 1602: a stray can stop the logs of which it has another history

Status: open.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** If a backup of the cluster was started as a test without all its voters, and one of that test's data directories later starts in the real cluster, the disks whose logs it has can stop. Empty the host that `status` names, and they go on.

## How it showed

It is what the fix of [bug 916](916-a-drill-that-made-no-epoch.md) leaves. One stray is within the two losses, so the need for an operator breaks S13.

## Cause

Such a drill begins no era, so its folders aren't refused. Its logs did begin branches, and beside one of those the four real keepers look rolled back.
[No rule can tell the two cases apart](../../docs/internals/rollbacks.md#two-histories-of-one-log).

## What was tried

A weak takeover that waits for an epoch to list its keepers was built, so that every branch follows an era. No such drill could then be made, in 100 placements. But one absent voter then stops every disk after each power cut, and `after_a_power_cut_a_disk_needs_its_keepers_and_any_three_voters` fails. That trades a rare stop for a common one, so it wasn't kept.

## Tests

`eras::forks::the_folder_of_a_drill_that_made_no_epoch_stops_no_log` is expected to fail. `eras::forks::the_folder_of_a_drill_that_made_no_epoch_costs_no_saved_write` requires the stop, and that emptying the stray ends it.
