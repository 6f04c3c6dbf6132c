# Bug 62: after a `--host` label changes, a log's move sticks, and health is never `ok`

Status: fixed.

## How it showed

Of four nodes, one was restarted as part of each of the other hosts in turn. Health stayed degraded, with keeper seats waiting for their log to be moved.

## Cause

A writer noted each seat's host once, as the id of a neighbour that might since have left or moved. It then saw two hosts in a set of three. It could as well have seen three in two.

## Fix

It works the hosts out again for each epoch and each change of seats (`Members::group_by_host`).

## Cost

If a new label leaves a log's keepers on two hosts, its writes wait until the move has brought in a third.

## Tests

`racks::logs_settle_whenever_a_node_is_given_another_host`, in the simulator. It failed without the fix.
The original case, on real processes, now returns to `ok` each time.

## Attack

By reading only. The hosts are worked out before commits are counted in each epoch. A removed node had no host any more, and so counted as one of its own, which matters only if a new label had put two of a set on one host.
It now keeps the host that the epoch's losses have for it (`View::same_host`), which they do until every log has left it. The unit test `a_removed_keeper_still_counts_as_part_of_its_host` failed without that.
