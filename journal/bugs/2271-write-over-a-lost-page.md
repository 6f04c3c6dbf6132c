# Bug 2271: a write that is saved over a lost inode page can't be read through another gateway

Status: fixed.

## How it showed

In one of 556 seeds of `--restores`. A clone and its parent had been deleted between two hosts' backups, and the clone came back alone. A write that was then saved to it couldn't be read through another gateway.
Seeds had shifted before anybody traced it. A script gives the same failure, so that this was the seed's cause is an inference.

## Cause

The first gateway still had the parent's page in its cache, so write-back went on, and the checkpoint got a patch for the page. The log was trimmed.
Every read loaded the page before it applied the patch, so any other gateway failed, although the patch said where the block was and three hosts had it.

## Fix

A read whose blocks are all in the patch no longer loads the page. No format changed.

A patch lists the blocks that have changed objects. After a restore or a salvage that is every write, since a new branch has new objects. Zeroing a block that the lost page didn't map leaves no trace in it, so such a block is still an error.

## Tests

`inodes::a_write_that_is_saved_over_a_lost_page_can_be_read_through_another_gateway` failed without the fix.
