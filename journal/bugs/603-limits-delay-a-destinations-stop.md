# Bug 603: a disk's limits make a migration's destination take 30 s to stop

Status: fixed.

## How it showed

An attack on [bug 532](532-throttled-client-delays-a-stop.md)'s fix queued 200 reads at a migration's destination, on a disk that was limited to 5 a second, and sent that node SIGTERM. A neighbour was cut off at once, and the node exited after 30 s with 44 reads unanswered.

## Cause

The destination lifted its own limits, but it forwards reads to the source, and they were waiting for the limits there.

## Fix

When a node lifts its limits it sends each forwarded read again, marked `is_stopping`, and the writer doesn't hold those back. The writer's own requests stay limited. In the original case the node now answers all 200, and stops in 0.8 s.

Such a read still waits for an earlier write of the source's to the same blocks, which the limits may be holding.

## Cost

`ForwardedRead` has a new field, within wire version 10. A disk can exceed its caps by the reads that a stopping destination had taken in.

## Tests

`a_stopping_destination_does_not_wait_for_the_sources_limits` fails without the fix.

## Attack

A tester stopped a real destination with 200 reads queued. It took 0.8 s and every answer was right, also with a write behind them, or with the source busy on other blocks. Under a cap on bandwidth it was as quick, and answered three reads of 3 MiB out of eight before it hung up.

- **One flush behind the reads makes the stop take 26.5 s,** in two runs of two. By reading, a forwarded flush ignores `is_stopping`, and waits behind what the reads' first copies were charged. All requests were answered.

That charge also stays with the source, whose next read took 25 s. With the source writing to a block that was being read, the stop took 30 s and left one read unanswered, as the Fix warns. No existing test was changed.
