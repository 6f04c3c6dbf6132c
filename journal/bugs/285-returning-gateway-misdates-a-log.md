# Bug 285: a power cut just after a gateway returns from being out leaves its disk needing `accept-loss`

Status: fixed.

## How it showed

It was left over from [bug 148](148-newest-roster-passes-for-old.md), and showed in the simulator. A gateway was paused until health was `ok` without it. It woke, and its guest wrote on while the new epochs were held up. Then the power failed.
Every node started on its own folder, but the log could never be taken over, and `status` advised `accept-loss`.

## Cause

The gateway drew the log onto itself by its old epoch, so the newest roster was known to be old. Bug 148's rule compared the writer's epoch with the roster's, and this log hadn't moved meanwhile.

## Fix

A writer makes no move while one of its keepers that is up has told of a newer epoch than its own (`Peers::is_behind`). Health is `ok` without a node only once the others have the epoch in which it is `out`, so the keepers do tell of one.

That takes the place of the comparison with the roster's date. So a roster whose date is ahead of the cluster's, after a second forced epoch that missed the first, no longer keeps its log from moving. That case has no test.

## Cost

A move waits until its writer has fetched the epoch that its keepers have.

## Tests

`old_sets::dates::a_gateway_that_has_not_heard_that_it_was_out_does_not_draw_a_log_onto_itself` failed without the fix. Bug 148's test still passes.

## Attack

A review cut the gateway off, so that no keeper could tell it anything, and paused it at several points of a move. That was [bug 381](381-move-begun-before-the-news.md). The second forced epoch still has no test.
