# Bug 2451: `disk limit` and `accept-loss --yes` give a definite answer, and leave an earlier attempt alive

Status: fixed.

## How it showed

By reading. `disk limit --clear` on a disk with no limit exited 0 and sent nothing, so a held-up `--iops 5` could land after it. `accept-loss --yes` exited 1 if the node was busy or joining when it was asked what is at stake.

## Cause

Both ended at a step that only looks.

## Fix

`disk limit` sends the change whenever it is given a flag, and `accept-loss --yes` exits 3.

## Tests

`a_limit_that_seems_to_be_in_force_already_is_set_all_the_same` and `a_repeat_that_cannot_end_its_first_attempt_is_no_refusal` fail on the earlier program.
