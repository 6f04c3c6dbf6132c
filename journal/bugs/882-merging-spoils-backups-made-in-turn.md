# Bug 882: merging spoils backups that are made in turn, even of an idle disk

Status: fixed.

## How it showed

In [an attack on the branches](../attack-on-branches.md), on twelve hosts. After a power cut, a guest wrote one block in each of 32 full slots, and left. The log's keepers were backed up 4 s later, and the other hosts a minute after that.
After the restore, an untouched block couldn't be read in 5 of the slots. Without the power cut, the same schedule loses none. No read gave wrong data.

## Cause

[Merging](../branches.md#merging) copies a slot's old layer into its new object, and frees the old one. The keepers' backups still name the old object, and the later backups of its holders no longer have it.
They have the same bytes in the new object, at positions that the restored log knows nothing of, so nothing can tell those from a guest's undone writes.

Backups in turn have always cost the blocks that were overwritten between them. Merging adds the rest of each slot, and needs no guest. A salvage that goes back to an older checkpoint should lose as much, which was only reasoned.

## Fix

A slot is merged only in the checkpoint that writes back a guest's write to it. So a disk that has been written back stays as it is, for however long the backups take. [The choice](../merging-beside-writes.md) has the other options.

## Cost

A slot that merging has no time or memory for keeps its layers until it is next written, and so does one whose snapshots are deleted. Long reads of it are slower meanwhile.

## Tests

The three `branches::backups_of_an_idle_disk_that_are_made_in_turn_have_every_block*`: after a power cut with the keepers first or last, and after a snapshot's deletion. The model is `merging`.
