# Bug 241: Three keepers on copies serve a disk as of their backups, once sound voters have listed them

Status: fixed.

## How it showed

In a review of the fix for [bug 127](127-keeper-restored-long-ago.md), in the simulator. Two of a log's keepers were off for a minute, and the log moved on without them. The other three were restored by copying files, while the two
that had joined them were paused. A saved write read as zeros. That is three losses, but the three could tell.

## Cause

Three copies waited only for an epoch that lists their starts. That shows a roster to be old only if one of its nodes has been `out` since.

## Fix

A weak takeover that finds three of a set on copies hears every member, whatever the epoch lists (`Answers::further_witnesses`). `status` names those that it waits for.

The sign goes once an epoch has listed the start. So a keeper that is restarted again before the takeover passes for a snapshot of its volume, and three of those are beyond what can be told.

## Cost

After three of a log's keepers have started on copies, even fresh ones, it waits for any member that is silent, until that is removed. Protocol: a keeper's flag no longer depends on its epoch. No model covers this rule, which only adds witnesses.

## Tests

`old_sets::three_keepers_on_copies_hear_every_member_even_once_an_epoch_lists_them`, which read zeros without the fix.

## Attack

A review read the change, which only adds witnesses, and the poll's early end, which needs a verdict that has counted them. It found nothing, and ran nothing new. A later test of the removal that `status` advises found [bug 281](281-removal-beside-restored-keepers.md).
