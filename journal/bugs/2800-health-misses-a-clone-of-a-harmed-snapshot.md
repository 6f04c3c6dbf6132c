# Bug 2800: health is `ok` with a clone's block lost, once its harmed parent is deleted

Status: fixed.

## How it showed

By reading, for [bug 2607](2607-check-passes-an-unreadable-clone.md), and then in the simulator. A restore from backups made host by host costs a disk a block. The disk is snapshotted and cloned, and `status` names only the parent.
The operator deletes that, as advised, and health becomes `ok` while the clone's block can't be read. Nobody has run `check`.

## Cause

The quick survey [passes what a clone has of a snapshot that is still there](1420-health-misses-a-freed-inherited-block.md), since the parent's own survey covers that. But it remembers the clone as sound, and doesn't look again when the parent goes.

## Fix

A survey that finds replaced blocks in a disk with clones reports a loss, as `check` does. That starts it again as a thorough one, which names the clones too.

Forgetting the clones' verdicts once the parent goes was the other option. It wasn't built, since `status` would still have left them out until then.

## Cost

One more survey of all disks, which asks about every block, after such a loss. The runbook's `check` causes the same.

## Tests

`replaced_blocks::health_waits_for_a_clone_that_has_inherited_a_lost_block_though_its_parent_is_deleted` fails without the fix.
