# Bug 138: A node is put out before `--repair-after` has passed

Status: fixed.

## How it showed

In seed 453 of the membership's random faults, n2 was out after 7.3 s of a 10 s wait. That costs needless copying, and no data.

## Cause

A voter had an epoch in which n2 was down, and then missed those in which it came up and went down again. It went on counting from the first fall, 41 s before.

## Fix

The wait starts afresh if the node's entry has changed in a way that the voter may have missed: two or more epochs after the last that it saw (`membership/src/downtime.rs`).

## Cost

Such a voter may put a node out later than it could have. The others aren't held up.

## Tests

`a_voter_that_missed_a_nodes_return_does_not_put_it_out_by_its_earlier_fall`, which fails without the fix, and `the_wait_starts_afresh_for_a_node_that_was_up_in_an_epoch_that_was_missed`.

## Attack

A tester cut a voter off while a real node came up and was killed again, with `--repair-after 10s`. The node was out 14 s after that kill, and 9.3 s after a poll had first seen it down. The poll is too coarse to judge the last second. Nothing was found, in one run.

A later tester found that `a_seed_that_once_put_a_node_out_early` now passes without the fix, since other changes have shifted what its seed does. Four minutes of other seeds didn't show the bug either.
