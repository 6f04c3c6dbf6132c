# Bug 431: `accept-loss` never succeeds for a disk whose five keepers are all lost

Status: fixed.

## How it showed

In the simulator, while looking for [bug 430](430-salvage-shows-a-lost-write.md). A log had moved away from two keepers that were down. Its five new ones were destroyed, and the two returned.
`accept-loss` removed the five and ended as unknown, and so did a repeat two minutes later. `disk delete` said that the cluster is unavailable.

## Cause

The takeover found a roster whose five seats were all lost. A salvage made its roster from those of that roster's nodes that had anything left, and gave up if there were none (`restamp` in `log/takeover.rs`).
Which node had the forwarding pointer wasn't traced. Where none had one, the salvage started from the former keepers, and succeeded.

## Fix

If no node of the newest roster has anything left, the salvage takes its seats from the newest earlier roster that has such nodes (`survivors` in `log/takeover.rs`). So a pointer no longer changes the outcome.
It has heard every member by then, since seats are lost. Its generation and its number still follow the newest roster's, so it outranks the pointer and leaps past all that the lost keepers had.

## Cost

None.

## Tests

`salvage::uncommitted::a_log_whose_newest_keepers_are_all_lost_can_be_salvaged_or_deleted` was the expected failure. It now requires the first `accept-loss` to succeed, and then reads, writes and deletes the disk.

## Attack

A review lost all the newest keepers of a log on twelve real processes, and brought two former ones back. In six runs the first `accept-loss` succeeded, and the disk took writes.
A disk that had been deleted meanwhile stayed so, and a new one of its name kept its data, in one run each. Forks were only read for. The changed test is stricter: it no longer allows a second try. A tester who read it later agreed.

It found a like fault beside this one. If no node is left with a *catalog shard's* log, `accept-loss` succeeds, but health stays `unavailable`, and `disk list` fails. A repeat doesn't help. That is [bug 560](560-shard-with-no-keeper-left.md).
