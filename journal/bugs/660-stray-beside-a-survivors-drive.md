# Bug 660: a new node that is given a lost host's drive and a survivor's destroys the data that had survived

Status: fixed.

## How it showed

A developer tested a lead from [bug 500](500-stray-drive-after-a-salvage.md)'s fix, in the simulator. After a salvage, each of two survivors' drives went to a new node, together with a lost host's.
All 17 slots that had read well became errors. The runbook warned against this, but nothing prevented it.

## Cause

A node that screens took every drive that it started with. Its mover united their copies before the screening, and so merged the lost records' blocks over the survivor's.

## First fix

Before any drive serves on a node that screens, the labels of all its open drives that have copies are compared. One that has seen fewer losses than another is judged as on any other node, and is halted if it has missed a salvage (`drives/strays.rs`).
So the order in which they open doesn't matter. `drive list` points to the runbook.

## What that left

An attack on this fix showed two more ways, on real processes.

- A survivor's drive is removed, and comes back only after the stray has been screened. The screening found no other copy, and so kept the lost records' blocks, which recovery then merges over the survivor's.
- A data directory's store has no label, and isn't compared. A lost host that is given a survivor's drive, and then started with `--rejoin`, unites the two.

## Fix

A copy now only fills from another, in the mover too, and none is dropped until the one that stays has all its blocks ([the decision](../giving-up.md)). Screening and the refusal of strays are gone.

## Tests

In `salvage::stray_drives`, `a_stray_that_is_screened_while_the_survivors_drives_are_away_destroys_no_block` was the expected failure, and has the same schedule.
`a_lost_host_that_rejoins_with_a_survivors_drive_destroys_no_block` is the second way. The three `a_stray_..._survivors_drive_destroys_no_block` are the first fix's, and now read every slot with the stray in service.

## Attack on the first fix

A tester showed it on real processes, where 3 of 8 blocks that had read well became errors before the fix. With the fix the stray was refused and none was lost, on a new node and on a lost host that rejoins with a `--drive`. Two ways are left, in the same set-up. Neither gave a wrong read.

- The survivors' drives are removed, and come back only after new nodes have screened the strays. Four runs of four lost 2 to 4 blocks of 8, whether the drives were added to those nodes or to their own. By reading, a screening that finds no other copy keeps the lost records' blocks, and recovery later merges them over the survivor's.
  Nothing was lost if the survivors' drives came back first, or were only missing and never removed.
- The lead is real: lost hosts with objects in their data directories were given the survivors' drives and `--rejoin`, and two runs lost 2 and 4 blocks. Without those drives they lost none.
