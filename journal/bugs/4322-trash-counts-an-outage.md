# Bug 4322: an outage of the network counts towards the trash's time

Status: fixed.

## How it showed

An outside test of backups, by a model, cut every link for 45 s while disks had 35 s left. They were deleted within ten seconds of the cluster's return, in three runs of six.

## Cause

A stretch was counted whole if its node still had the shard at the end, or had it again. The clocks run on while the network is down, or processes are paused.

## Fix

The node that times a stretch has the shard's keepers confirm it at each round of its chores. The time from one confirmation to the next is taken off if any failed in between. If none did, all but 5 s of it is, which covers a pause.

Adding up short stretches was weighed, and not built. With two racing clocks, each would count the longest of three honest readings, so their errors would add up and shorten the stay.

It costs one confirmation a second for each shard that has a disk in the trash. Up to 5 s of an outage may still count.

## Tests

`time_in_which_the_network_is_down_or_every_node_is_paused_does_not_count`, in the simulator.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
