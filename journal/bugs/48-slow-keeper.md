# Bug 48: one keeper whose syncs take 1.1 s stops every takeover that needs it

Status: partly fixed.

Known issue: A keeper whose syncs take over about 4 s, but which isn't marked down, still stops the takeovers that need it, as after a power cut.

## How it showed

After a power cut on five hosts, no disk opened while one drive was slow, though every node was `up`. On three hosts a closed disk couldn't be opened again, with health `ok`.

## Cause

A fence got a flat second, and must sync. Every retry had a new generation, and so needed a new sync. Installs, briefs and pointers had like limits.

## Fix

Those calls now wait up to 8 s, for as long as the node answers pings and isn't marked sick (`Logs::call_synced`). A weak takeover allows as long for its roster to be stored.
That is enough for syncs of 3.8 s, and not for 5 s. A call may wait for two syncs, and appends, the steps of a move and votes have shorter limits of their own.

## Cost

A poll that needs a dead node gives up after about 1.25 s instead of 1 s. One that needs a keeper whose drive has just hung takes 8 s, until that is marked sick.

## Tests

`slow_keepers::disks_open_after_a_power_cut_with_one_slow_drive_of_five` and `disks_open_with_one_slow_drive_of_three`, in the simulator, with syncs of 1.1 and 3.8 s. Both failed without the fix, and the control passed.
`disks_open_after_a_power_cut_with_a_drive_that_is_almost_slow_enough_to_be_marked_down` is expected to fail. The original case had no script.

## Attack

By reading only. The longer wait decides only when a poll gives up, and a keeper that hasn't answered is still silent, never lost. Nothing new was found.
