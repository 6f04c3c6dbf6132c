# Bug 882: merging spoils backups that are made in turn, even of an idle disk

Status: open.

Known issue: if hosts are backed up one after another while a disk's layers are being merged, as in the hours after a power cut or after a snapshot's deletion, a restore can turn whole slots of 4 MiB into errors, even if no guest wrote between the backups. `kelpie check` reports the loss. Back up with every node stopped at once.

## How it showed

In [an attack on the branches](../attack-on-branches.md), on twelve hosts. After a power cut, a guest wrote one block in each of 32 full slots, and left. The log's keepers were backed up 4 s later, and the other hosts a minute after that.
After the restore, an untouched block couldn't be read in 5 of the slots. Without the power cut, the same schedule loses none. No read gave wrong data.

## Cause

[Merging](../branches.md#merging) copies a slot's old layer into its new object, and frees the old one. The keepers' backups still name the old object, and the later backups of its holders no longer have it.
They have the same bytes in the new object, at positions that the restored log knows nothing of, so nothing can tell those from a guest's undone writes.

Backups in turn have always cost the blocks that were overwritten between them. Merging adds the rest of each slot, and needs no guest. A salvage that goes back to an older checkpoint should lose as much, which was only reasoned.

## What was tried

Nothing was built. Freeing later would only help backups that are close enough together. If a copy's blocks said which object and version they came from, a restored disk could find them there.

## Cost

None.

## Tests

`branches::backups_of_an_idle_disk_that_are_made_in_turn_have_every_block_though_it_is_being_merged` is expected to fail. The same without its last five words has no power cut, and passes.
