# Bug 4241: an imported or flattened disk is never measured once its parent has gone

Status: fixed.

## How it showed

In an outside test of backups, by a model. Every imported disk had no `usage`, for good, and `df` counted it as "other". 0.3.0 billed it. An outside test of a hosting company's month then found that a clone which had been measured before kept that figure, marked exact: 145 blocks for a disk of 76.

## Cause

A disk's `parent` is never cleared. To learn whether the disk pays for any orphans, the measurement read the parent's checkpoint, and gave up if it couldn't. An import clones its draft, deletes that and flattens the clone, so the parent's log is destroyed.
No test of bills flattened a disk.

## Fix

A disk that doesn't need its parent has no orphans, and the parent isn't asked. Its hold is lifted only after a checkpoint says so, and until then the parent's log is there.
Clearing `parent` was only thought about: it would change what a record folds to.

## Tests

`families::a_flattened_clone_is_billed_once_its_parent_has_gone`. With the rule `AskReleasedParents` broken it fails, and so do seeds of [`--families`](../families.md).
