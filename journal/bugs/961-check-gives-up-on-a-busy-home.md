# Bug 961: `check` reported missing copies that were waiting for a slow drive

Status: fixed.

## How it showed

`kelpie-sim --seed 1126` at 20f80093. Health was `ok`, and a check found five objects with no copy on n3, whose drive had been slowed for a moment just before. No data was at stake.

## Cause

This was read from the log, and not traced. The check's own write-back went round n3, whose store was still in a write of up to 4 s. A check waits 3 s for stand-ins to pass such copies on, and so gave up first.

## Fix

Before its last wait, a check probes the stores of the homes that lack copies. While one is busy it goes on waiting, for 8 s more at most.
Raising the 3 s for every case was rejected, since the simulator's judge uses this check, and would then miss health that is `ok` too soon.

## Tests

That seed passes with the fix. `a_check_waits_for_a_copy_that_is_behind_a_slow_write` fails without the fix.
