# Bug 662: a block that could be read after `accept-loss` becomes an error when recovery catches up

Status: fixed.

## How it showed

A developer tested a lead from [bug 500](500-stray-drive-after-a-salvage.md)'s fix, in the simulator. With recovery paused, a survivor's drive had the lost records' blocks, and hung just after its label had counted the loss.
Seventeen slots read well, and became errors once the drive was back and recovery went on. The control, in which the drive never left, lost the same slots. So the gap is wider than the lead said.

## Cause

A survivor's copies are never screened. If one has a lost record's block, recovery merges that over the block which the salvaged disk names, on every copy.
With recovery running this mostly happens before the loss is accepted, and the block then counts as lost from the start. Only blocks that a given-up write had overwritten are affected, on disks that `accept-loss` lists.

## What was tried

Bug 500's second fix screened a drive beside its node's own, and lost 17 slots of 20.

A guard in recovery was then built, and **failed**. Once a loss had been accepted, a node that had some of an object asked the disk's keepers for their salvages before each fetch (`pull` in `holder/src/recovery/intake.rs`).
If the object was older than one, it took only the stretches that it lacked, cut as a screening cuts them (`Part::cut`), so that they replaced nothing.

The first two tests below then passed, and so did the other 131 in `salvage`, `losses` and `old_sets`. But they leave three hosts, so the good copy is always on a home.
With three new hosts in the place of the lost ones, blocks that had read well still became errors, and 8 slots of 20 ended so.

The likely reason was read, and not traced. A node with no copy has nothing to cut against, so it may take the one with the lost record's block. Good and bad copies then have the same coverage, and a good one that is surplus is dropped on the word of bad ones.
A full fix would have recovery compare such copies block by block, before it counts or drops one.

The guard was not kept for the cases that it helps. It makes the repair of every existing copy wait for a majority of its log's keepers, for good, in a cluster that has accepted a loss. Nor can it save what recovery has merged before then.

Two other remedies were only thought through:

- Moving a label on only when the salvages have ended closes the lead's gap, but not the control's, nor that of a drive which leaves a moment later.
- Every survivor could screen its copies after a salvage. But a screening trusts the copies of nodes that aren't screening, and here there would be none.

## Fix

The likely reason was right: the model's shortest counterexample without block-by-block comparison is that drop. A fetch now never replaces a block, whether or not a loss has been accepted, so it asks no keeper.
Copies of a salvaged disk's old objects are compared block by block before one is dropped, and a reader doesn't take one copy's *gone* for an answer ([the decision](../giving-up.md)).

## Tests

`a_survivors_drive_that_leaves_as_a_loss_is_accepted_destroys_no_block`, `a_survivors_drive_that_serves_throughout_a_salvage_destroys_no_block` and `hosts_that_replace_the_lost_ones_before_recovery_catches_up_destroy_no_block` were the expected failures.
They took the moment of the loss from the drive's label, which no longer changes then, and now take it from the node's epoch. All first check that no read gives a lost record's block.
