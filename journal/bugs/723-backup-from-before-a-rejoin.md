# Bug 723: a node that was removed and rejoined won't start on an older backup

Status: open.

Harm: error.

Known issue: **Restoring or rolling back hosts.** If a node was removed and rejoined, and is then restored from a backup from before its removal, it doesn't start. Nothing is lost. Start it once with `--rejoin`, as its message says.

## How it showed

A tester removed a node, rejoined it, and restored a backup from before the removal. With its usual command line it exited, asking for `--rejoin`. Nothing was lost.

## Cause

A folder that is put back in its successor's place rejoins unasked, but that rule covered only folders that were replaced, and not removed ones.

## What was tried

The rule was made to cover both, which ended the fault. That was **undone**, since an attack showed that it can lose saved writes.
Three hosts had been removed and added again on new drives, and after a power cut they booted with the old ones. Those rejoined unasked, and so replaced the intact folders. Sixteen of 16 saved blocks then read as older data.
Without the change they exit, and nothing is lost. A node can't tell that mistake from a restore, and right data ranks above service without an operator.

## Tests

`a_backup_from_before_a_removal_and_a_rejoin_rejoins_unasked` is expected to fail.

## Attack

After the undoing, a tester reran the case of the three wrong mounts twice, on real processes. The three exited as removed. With the right drives back, health was `ok` without `accept-loss`, and all 16 saved blocks read well.
