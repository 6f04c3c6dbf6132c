# Bug 4248: a damaged copy that is behind reports a loss, though its block has only been replaced

Status: fixed.

## How it showed

In an outside test at the limits of load, by a model. One node was killed under writes. `status` then said that a copy had "damaged blocks that no node has intact", for over 100 s, though all data read back.

## Cause

The crash tore overwrites, and the guest replaced those blocks while the node was away. So the other holders rightly lacked them. A block counts as needed if an inode has it at any later version, which is true only if the copy has every write in between.

## Fix

A home proves no loss while another node's copy has later writes than the damaged one that it lacks. It reports the damage as work to be done, and catching up replaces the block.

Only thought about: giving no proof while the copy lacks the version that is needed. If those writes are lost too, it never would, and the loss couldn't be dismissed.
A stand-in is never given the homes' writes, so it keeps the old rule.

## Cost

A real loss in a copy that is behind is reported by that copy only once it has caught up. The other homes report it as before.

## Tests

`false_losses::damage_in_a_block_that_was_replaced_while_its_holder_was_away_is_not_called_a_loss`. It fails with the rule `JudgeLaggingCopies` broken.

The outside test's script was run again, once, and no kill had a loss reported.
