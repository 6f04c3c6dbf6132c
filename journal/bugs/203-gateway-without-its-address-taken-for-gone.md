# Bug 203: a rollback goes ahead under a client whose paused gateway's address has been given away

Status: fixed.

## How it showed

In a review of [bug 115](115-delete-under-a-silent-gateway.md)'s fix. A gateway hung, and a new node was started at its address. A rollback through another node then undid its client's saved writes.

## Cause

`Disk::invite_gateway` took the attachment to have ended if another node answered at the gateway's address, or if its own epoch didn't list the gateway. Neither shows that the gateway has stopped.
By reading, a snapshot or a migration could leave out its cached writes in the same way.

## Fix

That counts as an end only if the epoch says that the gateway was removed or replaced. Otherwise the gateway is silent, like any other.

## Cost

Availability: the refusals for a silent gateway now also last from the start of an emptied folder at its address until the epoch says that it was replaced.

## Tests

In `incumbents`, `a_rollback_is_refused_under_a_client_whose_paused_gateway_has_lost_its_address` failed without the fix. `a_disk_is_deleted_once_its_silent_gateway_is_removed_or_replaced` is the control.

## Attack

A review read the change, which only turns an assumed end into silence, and the seeds' check, which is stricter. It found nothing, and ran nothing new.
