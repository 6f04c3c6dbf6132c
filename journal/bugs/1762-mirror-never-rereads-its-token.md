# Bug 1762: `mirror --every` never rereads its token

Status: fixed.

## How it showed

An outside test of backups replaced the token and revoked the old one. The job failed for ever, and didn't exit.

## Cause

The file was read once.

## Fix

It is read for each transfer, which costs a new connection.

## Tests

`backups::mirrors::a_timer_keeps_the_copy_and_its_metric_up_to_date_until_the_copy_is_promoted` now replaces its token, in a file with a byte-order mark. With 0.2.0's program it was still waiting when the run was ended. The script that first showed it no longer does.
