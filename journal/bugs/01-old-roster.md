# Bug 1: after a rollback, a takeover revives a log's former keepers, and saved writes read as zeros

Status: fixed.

## How it showed

A keeper of three was reinstalled, health returned to ok, and writes were saved. That node was paused until it was `out`, and the other two were restored from
backups. The disk read as zeros, with health `ok`. One rollback was enough if two keepers had been reinstalled, or, in a set of five, if two more had slept through the move.

## Cause

A weak takeover heard the seats of the roster that it had found, and the log's present homes. The keeper that would have pointed onward had been emptied long before, and the
nodes that had the log were no homes, since they were `out`. So the old set passed for one with a loss or two. The model of pointers never emptied nodes and changed the homes in one run.

## Fix

A weak takeover that finds any seat lost, in either set, hears every member, whether down, `out` or draining (`Roster::witnesses`). The catalog's logs use the same code.

With no seat lost, all three keepers that stored the move answer, and one of them has not been rolled back. Keepers that slept change nothing. A keeper that was rolled back while it was `out` is [bug 127](127-keeper-restored-long-ago.md).

`status` names every silent member as soon as a keeper is silent, since removing that keeper would make it a lost seat. So one `member remove` is still enough. That command
needs `--yes` if the newest roster in reach names a node whose loss was made good earlier, since it must then be an old one.

The advice also used to name a healthy node that was late with one report. Now a node that answers a ping is left out of the command.

## Cost

Availability. A host that is dead and `out`, but was never removed, now stops every log that needs a weak takeover and has lost a keeper, until it is removed. That is after a power cut
that also costs a host, or after any lost node among three hosts. Such a takeover also sends each of its polls to every member. The simulator's operator now removes such a host when `status` says so,
but only if some node has been harmed since health was ok, and some set lacks a quorum.

## Tests

In the simulator, `old_sets::a_saved_write_survives_*` check the refusal, the advice, the stakes and then the data, and `one_removal_ends_the_wait_for_a_keeper_and_for_a_node_that_is_out` follows the advice.
`power_cuts::a_node_that_is_late_with_one_report_is_not_put_up_for_removal` has the late report. All failed without the fix, and the two controls in `old_sets` passed.
The model's five `pointers_*_out` scenarios each go on from an old set without `LostSeatHearsAll`, and are safe with it.
On real processes, the original case now refuses the disks while the node is paused, and reads them right once it resumes.

## Attack

A review ran these cases in the simulator. A keeper that was restored long before and left `out` misled a takeover that had no lost seat ([bug 127](127-keeper-restored-long-ago.md)). Removing the awaited node had the old roster served
with no salvage ([bug 128](128-old-roster-after-removal.md)). Keepers and a taker whose epoch lacks the nodes that have the log do wait, but an operator who follows their advice is misled ([bug 130](130-removed-a-second-time.md)).
By reading, it found no way round the rule through vacant seats, joint rosters, draining or the catalog's logs. The model gives every taker the newest epoch, so it can't show what is left of bug 127, or bug 130.
