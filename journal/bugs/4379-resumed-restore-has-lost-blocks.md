# Bug 4379: a restore that is repeated after `accept-loss` succeeds, and its disk has lost blocks

Status: fixed.

## How it showed

An outside test of the operator's tools, by a model, destroyed three hosts of six during a restore, and repeated it as it advised. It exited 0, and reads of the new disk gave `EIO` (D27).

## Cause

A record of progress was taken for proof that the draft had those blocks. The record is in the draft's log, and the blocks are on other hosts. Bug 1765 was the same for mirrors.

## Fix

A restore runs a quick check of its draft before it resumes, and again before the rename, which covers a loss that doesn't interrupt it. If anything is lost, it deletes the draft and begins again. If the cluster can't tell, it exits 3 and keeps the draft. A disk that has its name already counts as restored only after the same check.

## Cost

One quick check for each restore, and two for one that resumes. It reads no data, and wasn't timed.

## Tests

`a_restore_begins_again_if_its_draft_has_lost_blocks`. It doesn't reach the check before the rename with a loss.

The tests were seen to fail without the fix.
