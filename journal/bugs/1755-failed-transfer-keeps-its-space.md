# Bug 1755: a failed transfer keeps the second site full

Status: fixed.

## How it showed

An outside test of backups sent more than fitted. 45 s later another disk there got `ENOSPC`.

## Cause

Only the next transfer or a promotion dropped what had been written.

## Fix

A transfer that fails rolls the mirror back, with a ticket that any later transfer supersedes. A first transfer zeroes it instead. If the command is killed, or can't reach the site, the space stays until the next transfer or a promotion.

## Tests

`backups::mirrors::a_failed_transfer_frees_what_it_wrote_and_one_under_way_is_promoted_over_in_one_step`. With 0.2.0's program it was still waiting when the run was ended after 100 s. The script that first showed it no longer does.
