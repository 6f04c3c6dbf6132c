# Bug 662: a block that could be read after `accept-loss` becomes an error when recovery catches up

Status: open.

Known issue: if recovery is paused or behind when `accept-loss` is run, or a survivor's drive stalls just then, a block that a given-up write had overwritten can read its earlier contents at first, and become an error later. No read is wrong. Copy such a disk out at once, and trust only a `kelpie check` that follows the end of recovery.

## How it showed

A developer tested a lead from [bug 500](500-stray-drive-after-a-salvage.md)'s fix, in the simulator. With recovery paused, a survivor's drive had the lost records' blocks, and hung just after its label had counted the loss.
Seventeen slots read well, and became errors once the drive was back and recovery went on. The control, in which the drive never left, lost the same slots. So the gap is wider than the lead said.

## Cause

A survivor's copies are never screened. If one has a lost record's block, recovery merges that over the block which the salvaged disk names, on every copy.
With recovery running this mostly happens before the loss is accepted, and the block then counts as lost from the start. Only blocks that a given-up write had overwritten are affected, on disks that `accept-loss` lists.

## What was tried

Bug 500's second fix screened a drive beside its node's own, and lost 17 slots of 20. Nothing more was built. Two remedies were thought through:

- Moving a label on only when the salvages have ended closes the lead's gap, but not the control's, nor that of a drive which leaves a moment later.
- Every survivor could screen its copies after a salvage. But a screening trusts the copies of nodes that aren't screening, and here there would be none. Recovery would instead have to ask for a disk's salvages before each fetch, and cut what it takes as a screening does.
  This looks possible. It is a change to the path of every repair, and it can't save what recovery has merged before the loss is accepted.

## Tests

`a_survivors_drive_that_leaves_as_a_loss_is_accepted_destroys_no_block` and `a_survivors_drive_that_serves_throughout_a_salvage_destroys_no_block` are expected to fail. Both first check that no read gives a lost record's block.
