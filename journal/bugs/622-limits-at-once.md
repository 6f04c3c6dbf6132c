# Bug 622: of two `disk limit` commands at once, one is silently undone

Status: fixed.

## How it showed

A tester ran `disk limit d --iops 100` and `disk limit d --bandwidth 1M` together. Both exited 0, and one cap was missing, in 24 tries of 30.

## Cause

The command sends all of a disk's limits, and read those that it doesn't change before it took its ticket. So the ticket didn't guard them, and an attempt that was superseded sent them again as they had been.

## Fix

Each attempt takes its ticket, and then reads the limits (`Client::change_limits`). A change in between supersedes it.

## Cost

One more read for each attempt.

## Tests

`a_limit_keeps_the_cap_that_another_command_has_just_set` fails without the fix.
The original case was run again, and no cap was missing in 30 tries.

## Attack

A tester set `--iops`, `--bandwidth` and `--burst` and took a snapshot, all at once through random nodes, 40 times. All exited 0, and no setting was lost. A request that a proxy held until another cap had been set was superseded. Nothing was found.
