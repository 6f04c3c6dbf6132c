# Bug 163: a log that has been salvaged needs a second `accept-loss`

Status: fixed.

## How it showed

From a lead, in a unit test. It takes a surviving keeper that is back from `out`, and a salvage that stores its roster and ends before the log has moved.

## Cause

The salvage chose a new set, and kept the old roster's epoch. The survivor had been done without since that epoch, so the new roster was [known to be old](../../docs/internals/log.md#an-old-roster) as well, and no weak takeover would have it.

## Fix

The salvaged roster has the epoch in which its set was chosen, like any other.

## Cost

None.

## Tests

`answers::tests::a_salvaged_roster_is_not_taken_for_an_old_one` failed without the fix.

## Attack

A review read it, and found nothing. Nothing more was run.
