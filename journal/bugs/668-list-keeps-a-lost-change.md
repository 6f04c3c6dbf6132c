# Bug 668: after `accept-loss`, `disk list` may keep a reservation or a size that the disk has lost

Status: fixed.

## How it showed

An attack on the fix of [bug 667](667-list-lacks-a-reservation.md) found it, and it is that bug's mirror. On seven real nodes, two were killed, 112 disks were changed, and three more were killed. The two were restarted, and the loss was accepted.
In each run that made no later changes, `disk list` gave two to four disks a reservation or a size of 8 MiB, where `disk show` gave none, or 4 MiB. `disk detach --force` said that such a disk isn't reserved, and the list stayed as it was.

It is there without bug 667's fix too. In the control the three nodes came back, and the two commands agreed on every disk. No data was harmed.

## Cause

This was read, and not traced. A disk's log tells the catalog of its listing only when a record changes that (`Meta::apply`). A salvage is compared with the state that survived, which never had the lost change, so nothing is sent.
Bug 667's repeat doesn't help. It is made only after the shard's own salvage, and carries the position of the last change that survived, which is older than what the catalog has.

## Fix

Every branch of a disk's log counts as a change to its listing, and a listing of a new branch [replaces the old one's](../disk-ids.md#listings) whatever their positions.

## Tests

In `sim/salvage/listings.rs`, `an_attach_that_a_disks_log_has_lost_is_not_listed` and `a_resize_that_a_disks_log_has_lost_is_not_listed` were the expected failures. Each first checks that the disk has lost the change.
