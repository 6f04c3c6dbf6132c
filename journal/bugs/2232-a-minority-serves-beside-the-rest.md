# Bug 2232: ghosts serve on beside a cluster that has neither grown nor removed a node

Status: fixed.

## How it showed

In a review of the fix of [bug 1726](1726-ghosts-outlast-the-real-cluster.md), and then in the simulator. Three of eight hosts went `out`, one of them was rolled back, and they were resumed with `--yes` behind a partition. They still served the old disk 30 s after it had healed.

## Cause

A node's own members counted as witnesses of another history only if that had removed one of its voters.

## Fix

They also count if at most half of the node's hosts are up in its history, leaving aside those that are `out`. So a real cluster that has lost half its hosts stops if three of those answer with another history, until an operator chooses.

## Tests

`rivals::minorities::a_minority_that_resumed_on_a_false_word_stops_on_meeting_the_rest` failed before the fix. The model's `rival_ghosts` fails without `MinorityYields`.
