# Bug 660: a new node that is given a lost host's drive and a survivor's destroys the data that had survived

Status: partly fixed.

Known issue: After `accept-loss`, a lost host's drive can still turn blocks that read well into errors: if its new node screens it while a survivor's drive is removed, and that is added again later, or if a lost host that has objects in its data directory rejoins with a survivor's drive. No read is wrong. Bring back every drive that has served since the loss first, and to a node that is already a member.

## How it showed

A developer tested a lead from [bug 500](500-stray-drive-after-a-salvage.md)'s fix, in the simulator. After a salvage, each of two survivors' drives went to a new node, together with a lost host's.
All 17 slots that had read well became errors. The runbook warned against this, but nothing prevented it.

## Cause

A node that screens took every drive that it started with. Its mover united their copies before the screening, and so merged the lost records' blocks over the survivor's.

## Fix

Before any drive serves on a node that screens, the labels of all its open drives that have copies are compared. One that has seen fewer losses than another is judged as on any other node, and is halted if it has missed a salvage (`drives/strays.rs`).
So the order in which they open doesn't matter. `drive list` points to the runbook.

## What is left

An attack on this fix showed two more ways, on real processes.

- A survivor's drive is removed, and comes back only after the stray has been screened. The screening found no other copy, and so kept the lost records' blocks, which recovery then merges over the survivor's.
- A data directory's store has no label, and isn't compared. A lost host that is given a survivor's drive, and then started with `--rejoin`, unites the two.

The first ends as [bug 662](662-survivors-spread-lost-blocks.md) does, and the guard that was built for that failed. Nothing more was built for either. The runbook gives the safe order.

## Cost

Such a node's screening waits until the stray is removed. If a node with several drives dies as its screening ends, between the writing of their labels, those with the old label are refused too, and need another new node. No format or protocol changed.

## Tests

In `salvage::stray_drives`, `a_new_node_does_not_serve_a_stray_beside_a_survivors_drive`, `a_new_node_does_not_serve_a_stray_that_opens_after_a_survivors_drive` and `a_new_node_stops_serving_a_stray_when_a_survivors_drive_opens` lost those slots without the fix.
Each then follows the advice, and reads every slot.

## Attack

A tester showed it on real processes, where 3 of 8 blocks that had read well became errors before the fix. With the fix the stray was refused and none was lost, on a new node and on a lost host that rejoins with a `--drive`. Two ways are left, in the same set-up. Neither gave a wrong read.

- The survivors' drives are removed, and come back only after new nodes have screened the strays. Four runs of four lost 2 to 4 blocks of 8, whether the drives were added to those nodes or to their own. By reading, a screening that finds no other copy keeps the lost records' blocks, and recovery later merges them over the survivor's.
  Nothing was lost if the survivors' drives came back first, or were only missing and never removed.
- The lead is real: lost hosts with objects in their data directories were given the survivors' drives and `--rejoin`, and two runs lost 2 and 4 blocks. Without those drives they lost none.
