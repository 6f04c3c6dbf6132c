# Bug 2330: a node that is far busier than the rest is marked down for its network

Status: fixed.

## How it showed

After power cuts of starved fleets, the first voter was marked down for "data doesn't get through" ([bug 1060](1060-600-starved-nodes-are-slow-to-return.md)).

## Cause

A probe of a link waits for the CPU like any call. Its limit grew only with the median round trip, which one busy node doesn't move.

## Fix

A node whose main thread has missed a heartbeat's findings says so in its answers for 5 s. Its links' rounds and limits are then eight times as long. The new answer is sent from format 11.
So a node that is both that busy and blocked is marked down after about 90 s, and not 15. Dead, frozen and cut-off hosts send no such answer, and are found as soon as before.

A main thread also counted as stuck once its queue was 10 s long, and the node stopped answering heartbeats. It now must have handled no message at all for that long.

## Tests

`short_of_cpu::a_node_that_is_far_busier_than_the_others_is_not_blamed_for_its_network` failed before the fix. `a_busy_node_that_takes_no_data_is_still_marked_down` has the limit.
