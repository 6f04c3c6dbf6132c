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

## Attack

A tester found that **the fix has a cost**. Three hosts were drained, removed and added again on new drives, one at a time. They saved writes while the log's other two keepers were down, lost power, and ran for ten seconds with their old drives mounted.
Those rejoined unasked, and so replaced the intact folders. With the right drives back the disk needed `accept-loss`, and all 16 saved blocks read as their older contents, in two runs of two on real processes.
Before the fix the three refused to start, and nothing was lost. It takes three wrong mounts, like [bug 710](710-three-unmounted-hosts.md), but guarding the bare mount point can't prevent it. It is much rarer than this bug, and worse.
The fix changed no existing test.
