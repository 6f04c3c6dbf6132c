# Bug 63: a patch that is dropped while it moves between drives keeps health `degraded`

Status: fixed.

## How it showed

While drives were draining, `status` said for minutes that some copies held only recent writes, with nothing to copy.

## Cause

The holder dropped a surplus patch while the mover was writing it to another drive, and considered its partition settled. The move then landed with the same coverage, so the mover reported nothing.

## Fix

If a move's source has gone by the time that it ends, and the node has the object, the mover reports the partition as gained. The holder then compares it again, and drops the patch.

## Cost

None.

## Tests

`a_copy_that_a_move_brings_back_after_it_was_dropped_is_reported` drops the copy at 40 moments of a move, and fails without the fix. The original case, which is a race, was run once and did not show it.

## Attack

A review dropped the copy at 80 moments of a move of three steps, in `so_is_what_is_left_of_a_move_that_was_interrupted`. What is left is always reported, with or without the fix.
A merge that is interrupted by a stall, and lands after its drive's return, was still not reported: bug 121, now fixed.
A later review read that fix again, and found that it covers every merge still in the store's queue when the drive returns.
