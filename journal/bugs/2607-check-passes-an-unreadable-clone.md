# Bug 2607: `check` passes a clone that has inherited a block which a restore has cost

Status: open.

Harm: report.

Known issue: `kelpie check` passes a clone that was made after a restore, though it has inherited a block that the restore cost its parent. It names the parent, as long as that has the block. Reading it is an error.

## How it showed

In sweeps of the simulator's `--restores` seeds: 200,951 at fcc7c894, and 201,610 at 762f5619. A read of a clone timed out, and `check` of that clone had no finding.

In the first, the clone was made after the restore, and named version 28 of its parent's object. No backup had that object, and `check` said so. Then a later drive brought a copy at version 43, in which undone writes had replaced two of the blocks, and the other homes filled from it. All three now covered version 28, and answered *gone*.

## Cause

`check` and the survey look for replaced blocks only in a disk whose own log has begun a branch. A clone that is made after the restore has none.

## Why it stays

A fix has both look into any disk that may name an ancestor's objects, for three more calls for each of those. It passed these tests, the simulator's other scripts and the 256 restore seeds of CI, but came too late to be merged.

## Tests

`replaced_blocks::a_check_names_a_new_clone_of_a_disk_that_a_restore_has_cost_a_block` is expected to fail.
