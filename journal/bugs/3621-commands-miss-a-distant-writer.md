# Bug 3621: commands never reach a writer whose answers take over half a second

Status: fixed.

## How it showed

In the simulator, with 300 ms of delay on one host of five. Its guest was served, but a command for its disk through any other node failed after 25 s.

## Cause

A caller gives a log's writer up after 500 ms of silence, and turns to a keeper. That waits longer, hears the writer, and sends the caller back. Slack would have helped, but one slow host among a few gets none.

## Fix

A writer that was given up, and has since answered the search for a detour, gets 2.5 s (`log/owner.rs`). That was enough for round trips of 600 ms, at about 6.5 s for a snapshot. With 1 s the command still failed, since each search for the writer lasts only 6 s, and began afresh.
So a log's writer that has really needed the longer wait keeps it for 30 s. One that was only paused answers at once, and doesn't, or its death just after would be found 2 s late.

A snapshot now takes 4.2 to 6.6 s with round trips of 600 ms, and 5.0 to 13.7 s with 1 s, in 16 commands each.

## Tests

`links::commands_reach_a_writer_whose_answers_take_over_half_a_second`.

With round trips of 1 s, one command in 22 still failed: [bug 3910](3910-distant-writer-seems-silent.md).
