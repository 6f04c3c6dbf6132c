# Bug 723: a node that was removed and rejoined won't start on an older backup

Status: fixed.

## How it showed

A tester removed a node, rejoined it, and restored a backup from before the removal. With its usual command line it exited, asking for `--rejoin`. Nothing was lost.

## Cause

A folder that is put back in its successor's place rejoins unasked, but that rule covered only folders that were replaced, and not removed ones.

## Fix

It covers both (`membership/rejoin.rs`). A removed node whose name, address and host no member has stays removed.

## Cost

None.

## Tests

`a_backup_from_before_a_removal_and_a_rejoin_rejoins_unasked`.
The tester's script, with real processes, no longer shows the fault.
