# Bug 3910: a command misses a distant writer that seems silent between its answers

Status: fixed.

## How it showed

The test of [bug 3621](3621-commands-miss-a-distant-writer.md) failed once schedules had shifted: with round trips of 1 s to the disk's writer, a snapshot was `Unavailable` after 25 s. That fix was incomplete, and its four seeds had been lucky.

## Cause

A writer that had been given up got the longer wait only if its silence was under 500 ms at the instant of the next call. With round trips of 1 s, it is over that for much of the time in which a ping is under way. The keeper takes 2 s to send the caller back, and a search lasts 6 s, so each search had about one chance. In the trace, all four searches missed it, with silences of 512 to 742 ms.

## Fix

It also gets the longer wait if a keeper has just left the log to it, and its silence is shorter than the time since that keeper was asked, and than 2.5 s (`log/owner.rs`). It is then remembered as distant at once, since the rest of the search may be too short for the command.

These are four snapshots in each of 100 seeds of the test's script:

| Round trip | Failed before | Failed now | Slowest now |
|---|---|---|---|
| 0.6 s | 0 | 0 | 13.9 s |
| 0.8 s | 0 | 0 | 10.0 s |
| 1.0 s | 18 | 0 | 11.8 s |
| 1.2 s | 45 | 0 | 21.2 s |

At 1.2 s that leaves little of a command's 25 s. At 1.5 and 2 s none of 100 failed, before or after, and we didn't trace why.

Of 40 plain seeds and 12 of `--fleet`, one has another trace. All pass.

## Tests

Bug 3621's, with the same seeds and assertions, and `links::commands_reach_a_distant_writer_that_seems_silent_between_its_answers`. Without the fix, 8 of the latter's 160 commands fail.
