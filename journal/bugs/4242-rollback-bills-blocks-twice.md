# Bug 4242: after a rollback, blocks that snapshots share are billed twice

Status: fixed.

## How it showed

In an outside test of a hosting company's month, by a model. Take Monday's, Tuesday's and Wednesday's snapshots, roll back to Tuesday's, go on writing, and let Tuesday's expire. A disk of which 64 MiB could be read was billed 95.9, marked exact.

## Cause

The bill compared each version of an object only with the one before it. That is right while each version comes from the last. After the rollback the live disk has Tuesday's version, and gives up blocks of it, which Monday's and Wednesday's still share. Those were counted as new on Wednesday.

## Fix

Each block is compared with the last earlier version that has it. `disk show` and the trash's bytes come from the same count.

## Cost

One more comparison for each version in the middle that has lost blocks.

## Tests

`families::blocks_that_a_rollback_gives_up_between_two_snapshots_are_billed_once`. With the rule `CompareOnlyNeighbours` broken it fails, and so do seeds of [`--families`](../families.md).
