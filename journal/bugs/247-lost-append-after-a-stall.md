# Bug 247: after a keeper's drive has stalled once, one lost message holds a disk up for many seconds

Status: fixed.

## How it showed

A review of [bug 48](48-slow-keeper.md) froze one keeper's drive for 20 s, and later for 1.5 s. When the drive was well again another keeper was lost, and so were the first one's messages for 0.2 s. A write waited 15.5 s. With no stall before, the same faults cost 3 s.

## Cause

The fix of bug 48 adds three times a keeper's longest recent sync to an append's time limit. But while a log has a keeper to spare, that limit is also all that notices a lost append.

## Fix

An append whose limit allows for a slow drive is sent again as soon as the keeper says that it isn't working on it, as those are that have no keeper to spare (`log/appender.rs`).

## Cost

A keeper that is known to be slow is asked about each append that it hasn't answered in half a second.

## Tests

`a_lost_append_is_sent_again_soon_to_a_keeper_whose_drive_once_stalled` failed without the fix.

## Attack

A review read the change, which only sends more appends by the path that repeats them. It found nothing, and ran nothing new.
