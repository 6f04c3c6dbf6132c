# Bug 153: After a node and a copy of its folder have taken turns, health never returns to `ok`

Status: fixed.

## How it showed

In the simulator, a node and a copy of its folder on another machine each ran while the other was paused. Once one had been ended, a keeper's seat waited for ever for its log to be moved.

## Cause

A writer gives up a seat when its node answers in another incarnation, and took it that the seat can never answer again. Here it does. The writer was offered the very seat that it had given up, and never counted on it again.

## Fix

A writer that is offered such a seat gives up its generation (`log/src/writer/moving.rs`). The takeover that follows judges every seat afresh.

## Cost

One takeover, in that case alone.

## Tests

`logs_settle_after_a_node_and_a_copy_of_its_folder_have_taken_turns`, which failed without the fix.

## Attack

A review read the fix and its test, and found nothing. It ran nothing new.
