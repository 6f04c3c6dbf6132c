# Bug 150: Two removed keepers of three or four serve stale data once the rest are rolled back

Status: fixed.

## How it showed

In the simulator, in a search for [bug 90](90-two-of-three-cut-off-and-given-up.md) among the logs. Four nodes ran on three hosts. Two of a disk's three keepers were cut off and removed, others joined, and a new VM wrote. Then the third keeper
was rolled back, and reached only those two. The old VM, on one of them, read a block that had been overwritten.

## Cause

A weak takeover doubted its epoch by the number of voters. But a set of keepers has a seat on each host at most, and none on a draining node, so it can be smaller. One of a set of three, or two of four, may be all who knew that the set had been left.

## Fix

The same rule now holds for each set of the roster (`Answers::is_set_in_doubt`): a weak takeover waits until the epoch lists the present incarnations of a set of three, or of three of a set of four.
The voters list an incarnation only after it has begun, so such an epoch is newer than the rollback, and knows who was removed.

## Cost

After a reboot, a log with three or four keepers waits for one new epoch. That needs no operator unless the voters need one. No model covers this rule by itself: the argument is that of the voters' model, with keepers for voters.

## Tests

`two_removed_keepers_of_three_or_four_serve_nothing_stale_however_many_the_voters_are`, which read a stale block without the fix. `four_nodes_need_no_operator_when_they_are_rebooted_in_turn` is the control.

## Attack

A review read the rule for sets of every size and for both sets of a move, and found nothing. It ran nothing new.
