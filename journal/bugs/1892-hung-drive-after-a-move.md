# Bug 1892: one hung FUSE drive gave I/O errors to a disk that moved between two other hosts

Status: fixed.

## How it showed

An outside test of recorded load under faults.

## Cause

The holder's thread was blocked, as in [bug 2075](2075-hung-fuse-drive-blocks-the-holder.md), while its node answered pings. The disk's new gateway waited seconds for it over each inherited staged write in turn.

## Fix

That bug's: the holder runs on, and refuses calls for the hung drive. The waits in `holder/client/inherited.rs` are as they were, so anything else that blocked only that thread would do the same harm. Nothing is known to.

## Tests

That bug's. The script that first showed this one, in 4 of 4 runs, didn't in one run with the fix.
