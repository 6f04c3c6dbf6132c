# Bug 1801: `virsh migrate --copy-storage-all` undoes answered writes, and the running VM loses its disk

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A domain with an NBD disk and a local file was migrated with that flag. The migration failed, the disk held write 213 of 277, and the source got only errors.

## Cause

Both QEMUs had the same disk, so the source mirrored it onto itself. The first copied block was older than the guest's latest write, and it ended the source's part.

## Fix

The source asks its destination for each disk by its alias. The hook now gives every Kelpie NBD disk a random alias there, so libvirt fails before any write, and `--migrate-disks` still copies the others.
An alias that the operator chose, or that a SCSI guest sees as the disk's id, must stay. Such a domain is refused any migration whose flags copy storage. [Other ways](../arrivals-and-restores.md#a-copy-of-storage) were weighed.

The usual error is QEMU's own, which names no cause.

With no libvirt there is no hook, and no node can tell. A mirror's write comes by the destination's QEMU, on the connection that the guest will use. A guest that has flushed, moved and written those older bytes itself sends the same requests in the same order, and must be served.
So since 0.4.0 `disk migrate` gives no second part over NBD [without `--managed`](../restores-and-second-parts.md), which is the caller's word that it copies no storage. A false word is [bug 3001](3001-an-operators-word-is-false.md).

## Tests

`a_copy_of_storage_never_writes_to_a_kelpie_disk` fails without the hook's fix. `a_second_part_needs_a_stamp_or_the_callers_word` checks the node's. `a_copy_of_a_disk_onto_itself_undoes_no_write` gives a false word, and is expected to fail.
