# Bug 2400: a checkpoint of ghosts frees the real cluster's blocks

Status: fixed.

## How it showed

A review of [bug 2236](2236-ghosts-log-replaces-the-real-one.md)'s fix suspected it, and the simulator showed it. Two hosts that had been `out` and two that were rolled back resumed and wrote. The real hosts came, and the disk waited for a choice. Three minutes later the real side was kept, and its saved blocks couldn't be read.

## Cause

A keeper withheld its checkpoint from the collector only if fewer than three seats were of nodes that health had never done without. That count included the seat of the real host that the ghosts had excused. The first test had three hosts `out`, and so never depended on it.

## Fix

Only seats that took part count (`Roster::may_be_of_ghosts`).

The same review feared that the ghosts become a quorum again at the next all-clear. They report their logs as stranded, so there is none until the choice is made. The test waits two minutes for it.

## Tests

`rivals::eraless::a_checkpoint_of_ghosts_frees_nothing_however_long_they_keep_their_seats` failed before the fix.
