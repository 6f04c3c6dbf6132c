# Bug 532: one throttled client makes its node take 30 s to stop, while the other guests are already cut off

Status: fixed.

## How it showed

A tester of the clients queued 200 reads on a disk that was limited to 5 a second, and sent its node SIGTERM. A neighbour lost its connection after 0.1 s, and the process exited after 30.2 s.

## Cause

A stopping node takes no more requests, and waits up to 30 s for those under way. That included requests that were only waiting for their disk's limits.

## Fix

The node lifts its disks' limits just before it dismisses its guests (`Node::lift_limits`). What was held back goes ahead within a second, and is answered as usual. Requests that overlap keep their order.

Only this node's limits are lifted. The reads that a migration's destination has forwarded to the source are [bug 603](603-limits-delay-a-destinations-stop.md).

## Cost

At each stop, a disk can exceed its caps by the requests that the node had already taken in.

## Tests

`a_stopping_node_answers_what_the_limits_hold_back_instead_of_waiting_for_them`, with real processes, fails without the fix.

## Attack

A tester queued 200 writes to one block at 5 a second, on real processes. The node stopped in 1.7 s and answered all, and the last one's bytes were on the disk.

Bug 603 showed then. With 200 such reads at a migration's destination, a neighbour was cut off at once, and that node took 30 s to stop and left 44 unanswered, in two runs of two. With no limit it took 0.7 s.
