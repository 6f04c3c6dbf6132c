# Bug 33: a replaced gateway whose clock stopped answers `writeback` writes

Status: fixed.

## How it showed

A gateway was paused together with its clock, and its disk was taken over. When it was resumed, six writes that had been sent after the takeover succeeded. No read ever showed them.

## Cause

A write was answered from memory if the keepers had confirmed the writer within half a second, by the gateway's own clock. Its successor waited that long, by another clock.

## Fix

A cached write waits for a confirming round that began after it arrived, as a read does (`Client::write`). It asks before it queues behind overlapping writes, so a chain of them shares one round.
The lease and the successor's wait for it are gone, and no answer depends on a clock.

## Cost

A cached write takes a round trip to the fastest three keepers, where it took none. It still waits for no drive, and writes that come together share a round. On a busy machine, with the folders on tmpfs, single runs of 4 KiB random writes
fell from 7,900 a second to 2,600 at depth 1, and from 29,700 to 10,300 at depth 16. That is what `writethrough` gets there, where a sync is free; so `writeback` now saves only the time of the sync.
A gateway that is cut off stops answering writes at once, and not half a second later. Forcing a `writeback` disk from its gateway is half a second quicker.

## Tests

`a_gateway_whose_clock_stopped_answers_no_cached_write_once_it_is_replaced` in the simulator, and
`a_gateway_whose_clock_stopped_while_it_was_replaced_answers_no_cached_write` on real processes, which is the original case. Both fail without the fix. `a_cached_write_waits_for_the_keepers_but_not_for_their_drives` holds the cost to a round trip. The simulator's seeds no longer excuse such an answer after a fault of a clock.

## Attack

A review read the paths of writes, trims and flushes for an answer without a round that began after the request, and found none.
Two tests on real processes now skip that round, since they need a write that is answered and not saved. What they check comes after the gateway's death or during its stop, and doesn't depend on the round.
