# Bug 2492: a limited disk waits for requests that were dropped

Status: fixed.

## How it showed

In tests of bugs [533](533-reconnecting-refills-the-burst.md) and [603](603-limits-delay-a-destinations-stop.md). After a migration's destination had stopped with 200 reads queued, the source's next read took 25 s.

## Cause

A request is charged as it arrives, and waits until that has been paid off. The charge stayed if it was dropped meanwhile.

## Fix

Whenever a request stops waiting, what is owed beyond the last one that still waits is forgiven (`Held` in `gateway/src/meter.rs`). Giving back each one's own charge could have let new requests go at the same time as those behind it, above the cap.
It costs a map entry for each request that is held back.

## Tests

`limits::requests_that_were_dropped_while_they_waited_are_not_charged` failed without the fix. The case of a migration wasn't run again.
