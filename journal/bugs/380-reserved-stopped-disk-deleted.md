# Bug 380: a stopped disk can be deleted while it is reserved

Status: fixed.

## How it showed

In a review of [bug 283](283-stopped-disk-deleted-under-a-client.md), in the simulator. A disk was reserved, its VM was away, and the nodes restarted on a release that couldn't replay the log. A delete went ahead.
Back on the first release, the VM's export was gone. [R1](../../docs/promise-list.md) says that a delete is refused until `detach`.

## Cause

The reservation is in the log that can't be read, and members were asked only whether they had a client.

## Fix

The delete is refused while the catalog lists the disk as reserved (`gateway/disk/stopped.rs`). No `attach` or `migrate` is answered before the catalog has it.

So that such a disk can still be deleted, it now takes `detach --force` for a node that the catalog lists. Its writer commits the ordinary record without knowing the state, and then takes that node off the listing.
A release that can replay the log ends that part too. The listing may have been behind, so a forced detach of no part is now a record that changes nothing, where it used to be an impossible one.

## Cost

Deleting a stopped disk that is reserved takes a `detach --force` for each part. Format and protocol: one more change in the catalog's log.

## Tests

`a_reserved_disk_that_is_stopped_is_not_deleted_while_its_vm_is_away` was the expected failure. `a_stopped_disk_is_deleted_once_each_part_of_its_reservation_is_detached_by_force` follows the advice.
`a_part_that_was_detached_while_its_disk_was_stopped_stays_ended` goes back to the first release, and `a_forced_detach_of_no_part_can_be_replayed_and_forgets_no_loss` has the listing that is behind.

## Attack

A tester stopped disks on real processes, by emptying every drive of objects and running `accept-loss`, which lost their lists of older snapshots. In that one run, a reserved disk couldn't be deleted, before or after a kill of every node.
An unforced `detach`, a forced one of another node and `attach --force` were refused. A migrating disk was deleted only after both parts had been detached by force, and its socket's path could be used again.
A repeat of a forced detach exits 1 there, where an ordinary disk's exits 0. Going back to a release that can replay the log was only read.

The changed test is stricter: it was an expected failure.
