# Bug 2302: two drains that begin together can fill the other hosts

Status: fixed.

## How it showed

An outside test of full drives drained two of five hosts at once, where there was room for only one. Both were accepted, the other three filled, and neither drain ended.

## Cause

[The check for room](721-drain-without-room.md) went by the epoch before either had begun.

## Fix

If the epoch that grants a drain shows another that has begun since the check, the check is made again. If it then fails, the drain is cancelled and refused, as with maintenance.
Both may give way, and either can then be repeated. A node that dies between the grant and that check leaves the drain in place.

## Tests

`of_two_drains_at_once_that_fit_only_singly_one_is_refused`, which wasn't run without the fix. The script that first showed the bug no longer does.
