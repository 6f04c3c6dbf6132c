# Bug 3600: a node that runs on through a restore has restored homes drop their logs

Status: fixed.

## How it showed

By listing every message that makes a keeper erase a log, for [bug 3521](3521-survivor-erases-an-earlier-branch.md). That bug's first fix guarded only installs.

## Cause

A log that follows its gateway leaves a pointer on each home, and its writer sends that again whenever an epoch shows the home rebooted. A home that takes a pointer drops what it has of the log.
If the backup is from when the log was at home, a survivor so erased it on every home that started before the gateway's own keepers. That took no branch, and held in every format.

A retirement or a deletion that a paused survivor sends late does the same.

## Fix

A keeper that has a log only from before its reboot retires for a pointer or a dismissal only once a quorum of that roster's seats has answered it. It ignores word of a deletion, and asks the catalog itself, as it does of any log with no writer.

## Tests

In the log's `tests::undone`, `a_writer_that_never_stopped_points_no_restored_home_away_from_its_log` has a real writer, and three tests named `a_late_…` send one message each. All fail with `TrustLateWriters`.
The first draft of the first passed without the fix, since it restored all the homes at once. One was also the gateway's keeper, and its refusal began a move, during which no pointer is sent.
