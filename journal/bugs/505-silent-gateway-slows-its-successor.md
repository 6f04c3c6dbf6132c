# Bug 505: after a gateway goes silent under large writes, its successor's reads fail

Status: fixed.

## How it showed

A tester of the core found it, on six healthy hosts. Guests wrote 64 KiB at a time, and their gateway was frozen. In 3 of 10 trials, reads of the last saved data waited 25 s through the new gateway, and failed. All could be read after 32 s, or 67 s with writes of 32 KiB.

## Cause

The old gateway's write-back had promoted the staged writes, but had no checkpoint yet. For each write in turn, its successor first searched for the staged object, which was gone. That search waits half a second for a silent node.

## Fix

Once one write of a tail has been found promoted, the next are looked for there first, until one isn't.

## Cost

A tail that is only partly promoted makes a few more calls.

## Tests

`staging::a_silent_gateways_successor_soon_reads_the_many_writes_that_it_had_promoted` failed without the fix. The original case passed all its 25 trials.

## Attack

A review ran the original case on real processes: 8 freezes under writes of 64 KiB, and 12 under 32 KiB. No read failed, and the slowest took 3.8 s.
By reading, the shortcut takes only bytes that match the pointer, and falls back on the full search. Nothing was found.
