# Bug 1763: a token file with a byte-order mark is taken for a secret

Status: fixed.

## How it showed

An outside test of backups saved a token as some editors do, and was told that the address was of another cluster.

## Cause

The mark hid the token's prefix.

## Fix

It is left out, as in a secret's file.

## Tests

`backups::mirrors::a_timer_keeps_the_copy_and_its_metric_up_to_date_until_the_copy_is_promoted` now replaces its token, in a file with that mark. With 0.2.0's program it was still waiting when the run was ended. The script that first showed it no longer does.
