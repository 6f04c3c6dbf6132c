# Bug 603: a disk's limits make a migration's destination take 30 s to stop

Status: fixed.

## How it showed

An attack on [bug 532](532-throttled-client-delays-a-stop.md)'s fix queued 200 reads at a migration's destination, on a disk that was limited to 5 a second, and sent that node SIGTERM. A neighbour was cut off at once, and the node exited after 30 s with 44 reads unanswered.

## Cause

The destination lifted its own limits, but it forwards reads to the source, and they were waiting for the limits there.

## Fix

When a node lifts its limits it sends each forwarded read or flush again, marked `is_stopping`, and the writer doesn't hold those back. The writer's own requests stay limited. In the original case the node now answers all 200, and stops in 0.8 s.

Such a read still waits for an earlier write of the source's to the same blocks, which the limits may be holding. Letting it pass would change the order of overlapping requests, and letting the write go would lift the source's own limits. So a second after the stop began, reads that a throttled writer still has go unanswered, like any request that a stopping node hasn't read. The client repeats them when it has connected again.

## Cost

`ForwardedRead` has a new field, within wire version 10. A disk can exceed its caps by the reads and flushes that a stopping destination had taken in.

## Tests

`a_stopping_destination_does_not_wait_for_the_sources_limits` and `a_stopping_destinations_flush_does_not_wait_for_the_sources_limits` fail without the fix.
`a_stopping_destination_does_not_wait_for_the_sources_limited_writes` was an expected failure. That case wasn't run again on real processes.

## The attack on the first fix

A tester stopped a real destination with 200 reads queued. It took 0.8 s and every answer was right, also with a write behind them, or with the source busy on other blocks. Under a cap on bandwidth it was as quick, and answered three reads of 3 MiB out of eight before it hung up.

- **One flush behind the reads made the stop take 26.5 s,** in two runs of two. A forwarded flush ignored `is_stopping`, and waited behind what the reads' first copies were charged. All requests were answered. Flushes are now exempt too, and that stop takes 0.8 s.

That charge also stays with the source, whose next read took 25 s. With the source writing to a block that was being read, the stop took 30 s and left one read unanswered. No existing test was changed.

A tester reran the flush on the committed fix: the stop took 0.8 s, with all 201 answers right, also with 200 limited writes to another block queued at the source. Without a flush it was as quick, and the source's next read still took 25 s.
