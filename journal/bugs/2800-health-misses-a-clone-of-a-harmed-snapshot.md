# Bug 2800: health is `ok` with a clone's block lost, once its harmed parent is deleted

Status: open.

Harm: report.

Known issue: If a restore has cost a snapshot a block, `status` may leave out its clones, and health becomes `ok` once the parent is deleted. Take the clones of a disk that `status` names to be harmed too.

## How it showed

By reading, for [bug 2607](2607-check-passes-an-unreadable-clone.md), and then in the simulator. A restore from backups made host by host costs a disk a block. The disk is snapshotted and cloned, and `status` names only the parent.
The operator deletes that, as advised, and health becomes `ok` while the clone's block can't be read. Nobody has run `check`.

## Cause

The quick survey [passes what a clone has of a snapshot that is still there](1420-health-misses-a-freed-inherited-block.md), since the parent's own survey covers that. But it remembers the clone as sound, and doesn't look again when the parent goes.

## Why it stays

A fix has a survey that finds replaced blocks in a disk with clones report a loss, as `check` does. That starts it again as a thorough one. It needs the fix of bug 2607. It passed these tests, the simulator's other scripts and the 256 restore seeds of CI, but came too late to be merged.

## Tests

`replaced_blocks::health_waits_for_a_clone_that_has_inherited_a_lost_block_though_its_parent_is_deleted` is expected to fail.
