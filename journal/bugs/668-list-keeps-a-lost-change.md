# Bug 668: after `accept-loss`, `disk list` may keep a reservation or a size that the disk has lost

Status: open.

Known issue: if a disk was attached or resized in the last seconds before a loss that `accept-loss` lists it for, `kelpie disk list` may go on showing that reservation or size although the disk has lost it. `kelpie disk show` is right, and the next attach or resize mends the list.

## How it showed

An attack on the fix of [bug 667](667-list-lacks-a-reservation.md) found it, and it is that bug's mirror. On seven real nodes, two were killed, 112 disks were changed, and three more were killed. The two were restarted, and the loss was accepted.
In each run that made no later changes, `disk list` gave two to four disks a reservation or a size of 8 MiB, where `disk show` gave none, or 4 MiB. `disk detach --force` said that such a disk isn't reserved, and the list stayed as it was.

It is there without bug 667's fix too. In the control the three nodes came back, and the two commands agreed on every disk. No data was harmed.

## Cause

This was read, and not traced. A disk's log tells the catalog of its listing only when a record changes that (`Meta::apply`). A salvage is compared with the state that survived, which never had the lost change, so nothing is sent.
Bug 667's repeat doesn't help. It is made only after the shard's own salvage, and carries the position of the last change that survived, which is older than what the catalog has.

## What was tried

Nothing: no fix was built.

A fix would have every salvage count as a change to the listing, so that the log sends it. The catalog takes only a listing that is later than its own, so this one needs a position past every lost record. The salvage's record doesn't have that by itself, but the end of its leap does.
The writer also waits on that position, for a command's answer and before it releases a parent, so those uses would have to be checked. So would a lost flatten or deletion that the catalog has acted on, and replays of salvages that are already in a log.

## Tests

In `sim/salvage/listings.rs`, `an_attach_that_a_disks_log_has_lost_is_not_listed` and `a_resize_that_a_disks_log_has_lost_is_not_listed` are expected to fail. Each first checks that the disk has lost the change.
