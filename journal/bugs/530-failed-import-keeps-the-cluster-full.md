# Bug 530: an import that doesn't fit leaves the cluster full, and its draft can't be deleted for another minute

Status: fixed.

## How it showed

A tester of the operator's tools imported an image that was too large for the cluster. The command failed after 62 s with exit 3, and left its draft, so other disks' writes failed for lack of space.
`disk delete` of the draft was refused for 53 s more, because "the disk has a client".

## Cause

The node went on with the 16 requests that the client had sent ahead, four at a time, and each waited its own 25 s for room. The client waits 30 s for the node to let go of the disk, so its one try at deleting the draft was refused.

## Fix

Once a request of a transfer has failed, the node begins no other, and answers each with the same error (`api/src/server/session.rs`). Those that are under way end within their own 25 s.

## Cost

None: after an error a session was already good only for closing.

## Tests

`a_transfer_that_has_failed_leaves_the_disk_without_trying_what_was_sent_ahead` fails without the fix.

An image that fits once but not twice is [bug 580](580-flatten-fills-the-cluster.md).

## Attack

A tester twice imported 900 MiB into five real nodes with 400 MiB each. It exited 1 after 35 s and 30 s, left no draft, and another disk took a write within a second.
A transfer that is interrupted while it waits for a disk's limits still keeps the disk: see [bug 531](531-a-low-limit-fails-an-export.md#attack).
