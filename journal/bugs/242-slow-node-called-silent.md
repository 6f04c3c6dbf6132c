# Bug 242: The first `status` of an epoch calls a slow node silent

Status: fixed.

## How it showed

In a review of the fix for [bug 152](152-ok-on-reports-from-before-the-epoch.md), in the simulator. One host of three took 0.9 s to answer, and had no report in the status.

## Cause

The second round of reports replaced the first, and a node for which no time was left counted as not answering.

## Fix

Such a node's first report stands. Health is `degraded` in that one status, which says that some nodes were too slow to report again (`node/src/status/mod.rs`).

## Cost

None.

## Tests

`a_slow_node_is_not_called_silent_for_want_of_time_to_ask_it_again`, which failed without the fix.

## Attack

A review read that a first report which stands in always keeps health from being `ok`. It ran nothing new.
