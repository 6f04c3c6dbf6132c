# Bug 36: a guest's discards freeze other hosts when its disk is taken over

Status: fixed.

## How it showed

A guest kept discarding its 100 GiB disk, and its host failed. Up to three keepers in turn took the log, froze for 5 to 8 s, and lost it.

## Cause

A trim of holes was charged 384 bytes however long it was, so a tail could have over 100,000 of 4 GiB. A successor priced each of their slots, without yielding.

## Fix

A trim is charged 8 bytes for each slot that it spans, which bounds a tail at about 8 million slots. A new session yields as it replays them.

## Cost

A trim of a whole 64 TiB disk is charged 128 MiB, so it waits for two or three checkpoints.

## Tests

`trims_of_holes_are_charged_for_their_length`, which failed without the fix. It doesn't check the yielding, since work takes no time in the simulator.

## Attack

A review read the fix, ran nothing, and found no fault.
