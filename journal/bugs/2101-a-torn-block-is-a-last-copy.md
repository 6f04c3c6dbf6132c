# Bug 2101: a torn block that nothing needs makes `member remove` refuse

Status: fixed.

## How it showed

In an outside test under recorded load. After one power cut, a host that had nothing of a disk was said to have its last copies.

## Cause

A torn block was excused only if it was from after the newest checkpoint. The cut had begun a branch, whose checkpoints had passed it, while the old object kept it. See [bug 1581](1581-damage-in-every-copy-after-a-power-cut.md).

## Fix

[The judge of losses](../judging-losses.md) asks for just the blocks that the inodes name.

## Tests

`false_losses::write_back_that_is_torn_on_every_holder_is_not_called_a_loss` asks for the stakes too.
