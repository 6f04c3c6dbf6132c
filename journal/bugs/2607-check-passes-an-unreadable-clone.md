# Bug 2607: `check` passes a clone that has inherited a block which a restore has cost

Status: fixed.

## How it showed

In sweeps of the simulator's `--restores` seeds: 200,951 at fcc7c894, and 201,610 at 762f5619. A read of a clone timed out, and `check` of that clone had no finding.

In the first, the clone was made after the restore, and named version 28 of its parent's object. No backup had that object, and `check` said so. Then a later drive brought a copy at version 43, in which undone writes had replaced two of the blocks, and the other homes filled from it. All three now covered version 28, and answered *gone*.

## Cause

`check` and the survey looked for replaced blocks only in a disk whose own log had begun a branch. A clone that is made after the restore has none.

## Fix

Both also look into any disk that may name an ancestor's objects (`may_be_outrun` in `node/inventory.rs`).

That search fails if all of an object's homes are silent, which would have turned a clone's report into an error. So a check that has findings now keeps them, and counts the disk as not wholly checked.

Asking whether some ancestor's log has branched would spare clusters that have never lost power. It wasn't built: a keeper's checkpoint may be from before the branch, and so proves nothing.

## Cost

A check of a clone makes three more calls for each inherited object, also with `--quick`. It did that already for a clone that had been through a power cut. The time wasn't measured.

## Tests

`replaced_blocks::a_check_names_a_new_clone_of_a_disk_that_a_restore_has_cost_a_block` fails without the fix. `a_check_of_a_clone_names_an_object_whose_homes_are_all_silent` shows that the findings outlast a search that fails.
