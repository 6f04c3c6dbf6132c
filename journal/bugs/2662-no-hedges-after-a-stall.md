# Bug 2662: for 10 s after a stall, reads don't go round a hung holder

Status: fixed.

## How it showed

An outside test of recorded requests stopped six of seven hosts for 2.5 s, and hung one drive 2 s later. Reads waited 5 s, though two holders were idle. That breaks S17, and came with the fix of [bug 2496](2496-hedges-swamp-a-full-link.md).

## Cause

A hedge is put off while all of a read's holders have long queues. A queue counted as long for 10 s after its slowest answer, whatever quick ones followed.

## Fix

For hedges, a queue is short again once a call that was made after its last slow answer has had a quick one. Writes still go by the longer memory, since their queues fill and empty with each checkpoint.

That left reads that were sent before any quick answer. Now [trouble that most nodes shared is forgotten](../shared-trouble.md) half a second after its last sign, and a read that is waiting then is hedged.

## Cost

One look-up in a small map for each answer about guests' data. It wasn't timed. The first long reads of a burst on a slow link may be hedged, within their 2 MiB.

## Tests

`reads::reads_go_round_a_hung_drive_at_once_though_all_holders_have_lately_stalled` waited 3 s without the fix. `the_first_reads_after_a_stall_go_round_a_hung_drive_at_once` failed until the second fix. `outages::` has other outages, and writes.
The script that first showed it was run once on a debug build. No read of 8,167 waited over 0.3 s.
