# Bug 781: a busy node that is paused twice is said to have a stalled drive

Status: open.

Known issue: if a busy node is paused twice in quick succession, for 4 s or more each time, `status` can say for some seconds that its drive has stalled, and it is marked down for that long. Don't replace a drive for one such report. Nothing is lost.

## How it showed

An attack on [bug 780](780-ok-just-before-a-stall.md#attack)'s fix found it, on real processes. It is older than that fix: it showed in 3 trials of 8 before, and in 1 of 11 after. In one more, a single `status` had that fix's overdue write.

## Cause

By reading: the time of a pause counts towards a write's stall. Two looks are needed so that one pause isn't enough, but each of two pauses can give one (`node/drive_watch.rs`).

## What was tried

Nothing was built. A look that comes late could be left out, but a node that is short of CPU would then never notice a real stall.

## Tests

`a_busy_node_that_is_paused_again_and_again_is_not_blamed_for_its_drive` is expected to fail.
