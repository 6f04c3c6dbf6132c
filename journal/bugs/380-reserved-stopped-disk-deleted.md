# Bug 380: a stopped disk can be deleted while it is reserved

Status: open.

Known issue: `kelpie disk delete --with-snapshots` deletes a stopped disk, one whose log can't be replayed, even if it is reserved for a VM, as long as that VM isn't connected. Check `kelpie disk list` first.

## How it showed

In a review of [bug 283](283-stopped-disk-deleted-under-a-client.md), in the simulator. A disk was reserved, its VM was away, and the nodes restarted on a release that couldn't replay the log. A delete went ahead.
Back on the first release, the VM's export was gone. [R1](../../docs/promise-list.md) says that a delete is refused until `detach`.

## Cause

The reservation is in the log that can't be read, and members are asked only whether they have a client.

## What was tried

Nothing was built. The catalog's listing says where a disk is reserved, though it may lag, so the delete could be refused by that. But a stopped disk refuses `detach`, so it could then never be deleted.
A fix needs a `detach --force` that works without the log's state: a record that any release accepts whether or not there is a reservation, and a change to the listing.

## Cost

None.

## Tests

`a_reserved_disk_that_is_stopped_is_not_deleted_while_its_vm_is_away` is expected to fail. Its control is `a_reserved_disk_is_not_deleted_while_its_vm_is_away`.
