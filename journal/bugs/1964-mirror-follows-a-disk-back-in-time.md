# Bug 1964: a mirror deletes its copy of writes that the original has lost

Status: fixed.

## How it showed

An outside test of backups named it as a lead: after `accept-loss` or restored folders, the job would replace the mirror's newer data.

## Cause

All copies of one disk id were outdated by the next.

## Fix

As in [bug 1742](1742-mirror-from-a-rebuilt-site.md). A log that may have gone back has a new branch, and lacks the snapshot of the last copy, so that stays. After a mere power cut the snapshot is there, and its copy goes.

## Tests

The second half of that bug's test restores the first site's folders. With 0.2.0's program it fails in its first half. `accept-loss` at the first site wasn't tried.
