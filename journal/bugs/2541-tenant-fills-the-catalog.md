# Bug 2541: one tenant can fill the catalog, so that nobody can make, rename or label a disk

Status: fixed.

## How it showed

Listing all that a tenant can make a node hold showed two things that had a bound and no share: a shard's disks, and its room for labels and changed names.

## Cause

A shard wasn't told who asked.

## Fix

From format 11, a change for a token with a prefix brings that along. The shard's owner counts what that prefix's names have, and allows more only while that is less than what is left. Nothing new is stored, since a record already carries its room.
A check in the API was only thought about. Commands at many nodes would all pass it, and it would refuse the repeat of one that had taken the last place.

A lone tenant now gets 65,536 disks, and each of its changes costs a pass over one shard. Space on the drives still has no share, since Kelpie has no quotas.

## Tests

`a_prefix_gets_only_a_share_of_the_catalog` counts what two tenants get. It fails if the prefix isn't sent, and if only the room for labels has no share. `everything_that_a_tenant_can_make_a_node_hold_is_listed_with_its_bound` has the list. It notices a new call or command, but not an old one that comes to hold more.
