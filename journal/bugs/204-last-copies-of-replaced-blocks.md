# Bug 204: a removal is said to take last copies that the disk no longer needs

Status: open.

Known issue: After a power cut, `member remove` and `accept-loss` may name a disk among the last copies although its latest writes have replaced all that those hosts had. Nothing is lost.

## How it showed

In a review of [bug 143](143-false-last-copies-after-a-power-cut.md)'s fix. Three hosts had every copy of a disk's only block, and the log had a later write to it. The disk was listed, and was whole once they were given up.

## Cause

The examination asks for all that the newest checkpoint names, and doesn't replay the records after it. By reading, the same goes for what `free_early` has freed on full drives, which needs no lost copy at all.

## What was tried

Nothing. It would have to fold the log's tail, and go by blocks where it goes by objects. A mistake there would silence a true warning, and this one errs on the safe side.

## Tests

`stakes::the_last_copies_of_blocks_that_the_log_has_replaced_are_not_at_stake` is expected to fail.
