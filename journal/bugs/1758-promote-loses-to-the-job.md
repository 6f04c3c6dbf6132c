# Bug 1758: `promote` keeps losing to a running mirror job

Status: fixed.

## How it showed

An outside test of backups promoted from 200 ms away, and was refused five times in a row.

## Cause

The command rolled back and then promoted, and the job began again in between.

## Fix

The disk's writer appends the rollback and the promotion together. Both records are as before, so it works in format 10.

## Tests

`backups::mirrors::a_failed_transfer_frees_what_it_wrote_and_one_under_way_is_promoted_over_in_one_step`. With 0.2.0's program it was still waiting when the run was ended after 100 s. The script that first showed it no longer does.
