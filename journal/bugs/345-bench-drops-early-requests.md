# Bug 345: `kelpie bench` offers less than its rate if its threads start late

Status: fixed.

## How it showed

With random delays in its system calls, `wrong_data_errors_silence_and_failed_commands_void_the_run` failed: a run of 300 ms that should have been void was not.

## Cause

An open loop's schedule began when each thread got going, and ended at a fixed time. With no warm-up, what fell due in between was neither sent nor counted.
So a busy client measured less load than it said. Another test compares two runs' counts to within a tenth, which is a delay of 30 ms.

## Fix

Every schedule begins at the planned time, as the recorded host's already did (`bench/run.rs`).

## Cost

With no warm-up, the first requests are charged for the time that their thread took to start.

## Tests

`an_open_loop_offers_the_same_requests_however_late_its_threads_start` failed 5 times of 5 without the fix, with 848 to 1,965 of about 2,500 requests.

## Attack

A review read it, and ran nothing. Only the start of the schedule has moved, and a late thread's requests are charged from when they fell due, so the fix can't flatter a result.
