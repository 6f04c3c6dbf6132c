# Bug 667: after `accept-loss`, `disk list` may lack a reservation that still holds

Status: open.

Known issue: if a disk was attached in the last seconds before a loss that `accept-loss` lists its catalog shard for, `kelpie disk list` may not show that reservation, although it still holds. After `accept-loss`, detach such disks and attach them again.

## How it showed

It is what the fix of [bug 664](664-lost-listing-of-a-reservation.md) leaves, and a developer showed it in the simulator. The disk's log still has the reservation, and its node still serves it.

## Cause

A disk's log tells the catalog of a change once. If a salvage of the shard loses that record, nothing repeats it until the disk's listing next changes.
The deletion of a stopped disk goes by the listing too, so such a reservation doesn't prevent it.

## What was tried

Nothing was built for the listing. The survey could pass on what each log says, as of that log's last position. That looks possible, but a dismissed loss has no survey.

## Tests

`a_reservation_whose_listing_went_with_a_loss_is_listed_again` is expected to fail. The advice to detach and attach again is only read.
