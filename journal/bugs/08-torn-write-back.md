# Bug 8: one power cut during write-back makes saved data unreadable, and stops the disk's writes for good

Status: fixed.

## How it showed

Reads of a saved 64 KiB write gave I/O errors after a power cut, and 55 MiB later so did every write. No copy was lost.

## Cause

The log's tail had a staged write P, a `StoreInode`, and a write Q to one of P's blocks. A fold closes at `StoreInode`, so it wanted P's bytes for
that block, although Q replaces them. An earlier writer's write-back had promoted P, which empties the staged object, and the cut tore Q's overwrite
on all three holders. P's block was then nowhere. The successor gave up on all of P, and tried again for ever. Q was in the log, but waited behind P.

## Fix

The log alone decides what is needed. A staged block that a later write in the same fold replaces is written back as *discarded*, and never looked for
(`discard_replaced` in `gateway/disk/inherit.rs`). "Replaces" is the store's own rule, the later write's floor, so a block that a snapshot keeps is still loaded,
and damage at P's own position still makes write-back wait. `load_staged` also supplies the blocks that it finds when others are missing, so those can be read.

## Cost

None.

## Tests

`torn_write_back.rs` in the simulator cuts the power as the holders overwrite, after a restart and during a flatten. Without the fix 2 and 1 of their ten seeds stayed stuck, and
the control passed. `a_staged_block_is_loaded_unless_a_later_write_replaces_it` holds the rule itself.

## Attack

A review read the fold, the store's rule for overwrites and early freeing, for a staged block that is needed and gone: behind a snapshot, a trim, a rollback, and a checkpoint that found no room. It found none.
Without the fix the two tests above now failed on only one seed each, so a shift of seeds could have left them showing nothing. `a_block_that_is_torn_on_every_holder_does_not_stop_the_disk_for_good` stops each holder at its overwrite,
and tears the page there. Without the fix it was stuck in all of 12 runs, and with it in none.
