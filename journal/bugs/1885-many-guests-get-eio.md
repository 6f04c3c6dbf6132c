# Bug 1885: when many guests filled the drives, some got `EIO` and not `ENOSPC`

Status: fixed.

## How it showed

An outside test of stress, with 67 to 1,500 guests on a node.

## Cause

Their writes queued in the front end for want of memory, and so met [bug 1871](1871-full-drives-answer-eio.md).

## Fix

That bug's.

## Tests

That bug's. The script that first showed it no longer does.
