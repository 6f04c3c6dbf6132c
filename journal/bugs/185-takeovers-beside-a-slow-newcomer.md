# Bug 185: after two folders are lost, takeovers beside a slow drive can go on failing

Status: open.

Known issue: if two hosts of three or four have lost their folders, and one of those then takes 2 s or more for a sync, some logs may get no writer until its drive is mended or replaced. No data is lost.

## How it showed

In several seeds of a swarm with slow syncs, which hasn't been merged yet, with syncs of 2.2 and 3.8 s. After five minutes, 5 to 10 of the catalog's 16 shards still had no owner. `status` said so.

## Cause

Not found. The sets had one seat left, so each takeover was weak, and had to move the log onto the slow node before START could commit. The logs show two or three nodes fencing one another,
always just as one of the slow node's syncs ends. So rivals may be kept in step by waiting for the same sync.

## What was tried

On top of the fix for [bug 48](48-slow-keeper.md), a takeover's steps were allowed three slow calls in a row. Another seed failed in the same way after that.

## Cost

None.

## Tests

`slow_keepers::sets_that_have_lost_two_seats_are_rebuilt_onto_a_slow_newcomer` is expected to fail, and has a control.
