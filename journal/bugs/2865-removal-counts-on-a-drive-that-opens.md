# Bug 2865: a removal counted on a torn drive that opened while it was examined

Status: fixed.

## How it showed

It was a lead from reading the fix of [bug 2663](2663-removal-counts-on-an-unread-store.md), and an outside test of that fix showed it in three runs of three. Two of a block's homes were off, and the third's drive was missing, with that block torn. The drive came back while `member remove` of the two was waiting for another node's store to be read. The command exited 0, and the block was lost. That breaks C8.

## Cause

A node's report of unread copies is only about the drives that serve. The removal took "none" for "all read", and then believed the listing of a drive that had opened since.

## Fix

A node with a drive that doesn't serve, because it is missing, loading or stalled, counts as unread for that examination. So a copy there counts only once it has been read. The examination doesn't wait for such a drive.

## Cost

A removal that leaves last copies on a node with a failed drive reads those too, and needs `--yes` if that takes over a minute.

## Tests

`unread_copies::a_removal_does_not_count_on_a_drive_that_opens_while_it_is_examined` fails without the fix. Its first form passed either way, since the other node's slow store had the disk doubted anyway.
