# Bug 2420: `check` names readable bytes as lost, if it takes two patches to read them

Status: fixed.

## How it showed

It was a lead from [bug 2277](2277-one-rollback-forks-a-sound-disk.md), and the simulator showed it. On full drives, three hosts had an object's start, three a patch that replaced all of that, and three a later patch.
A removal of the first three was said to take last copies. Once they were emptied, `check` said "the disk has lost 4096 bytes at 0", although those read back. The operator is told to overwrite such bytes.

## Cause

[The judge of losses](../judging-losses.md) asked each node alone. The earlier patch doesn't reach the version, and the later one lacks the block.
By reading, the lead's plainer case is safe: where the pieces cover the object from its start, `check` and removals add them up first.

## Fix

The judge follows the pieces back as a read does: a block that wasn't written in a patch's stretch is sought as of that stretch's start. No call is new.

## Cost

One more call to each member for an object that seems lost, and two to each node with a piece for each step back.

## Tests

`false_losses::a_block_that_only_two_patches_together_can_serve_is_not_called_lost` failed without the fix. It also checks that either patch's hosts still get their warning.
