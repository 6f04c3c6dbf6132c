# Bug 1705: `member remove` says that a deleted parent's freed objects are last copies

Status: fixed.

## How it showed

In an outside test of recovery, after a power cut, with one host of five away. A clone had overwritten a whole slot of its deleted parent.

## Cause

The examination asked for all that deleted snapshots name, though what no clone reads of those is freed.

## Fix

It leaves deleted snapshots out, as `check` and the survey do. Their clones name what is left.

## Tests

`stakes::what_a_deleted_parent_has_rightly_freed_is_not_at_stake`.
