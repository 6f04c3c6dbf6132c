# Bug 2494: one failed call ends the freeing for a whole family of clones

Status: fixed.

## How it showed

In [a reading of that freeing](../attack-on-freeing.md). A pass reads every clone's checkpoint, for each 32 GiB of their ancestor. It gave up at the first that it didn't get, so with thousands of clones it might seldom have finished. That costs only room.

## Fix

A checkpoint gets the three tries that its pages had. One that still can't be read ends the pass, as it must: that clone may need any block.

## Tests

`a_pass_outlasts_a_failure_to_read_each_clones_checkpoint` failed without the fix. No large family was run.
