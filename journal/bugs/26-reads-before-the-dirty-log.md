# Bug 26: after a restart in mid-migration, reads are served before QEMU has sent its dirty log

Status: fixed.

## How it showed

With 64 queues, reads that waited through a restart of the source's node succeeded, and their pages held the old bytes at the destination.

## Cause

QEMU asks for logging, starts every ring, and only then sends the log. The node served rings from their start, and marked nothing without a log. It also kept a log that QEMU had freed when the rings stopped.

## Fix

While logging is on and there is no log, no request is taken. The log is forgotten when the last ring stops.

## Cost

None that can be measured: the log is QEMU's next message.

## Tests

`a_read_that_is_waiting_when_the_ring_starts_waits_for_the_log` fails without the fix. In the original case, all 32 pages arrive.

## Attack

A review read QEMU's order of messages at a reconnection, a cancelled migration and a second one, and found no request that is served without the current log. Nothing new was run.
