# Bug 66: days of refused deletes in a full cluster make a log too long to take over

Status: fixed.

## How it showed

Write-back was held up by full drives, and something kept retrying `disk delete` on a disk in use. After its gateway restarted the disk could never be opened, with health `ok`.

## Cause

Deletes and detaches skip the bound on commands in the tail, since they may be what makes room. But their refusals are logged too, and those can be repeated without end.
The tail outgrew a fence's answer.

## Fix

A delete or detach that is about to be refused waits for the bound like any other command. One that will succeed still doesn't.

## Cost

At the bound, such a command ends as "unknown" instead of being refused.

## Tests

`a_disk_can_be_taken_over_after_very_many_refused_deletes_in_a_full_cluster`, which is the original case, and failed without the fix.

## Attack

A review read `Disk::act`, and ran nothing for this bug. Every refusal that is known before the confirming round waits for the bound.
