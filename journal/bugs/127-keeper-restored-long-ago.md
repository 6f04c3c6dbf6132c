# Bug 127: a keeper that was restored long ago, and left switched off, helps two rollbacks bring an old log back

Status: partly fixed.

Known issue: If a host is restored from a backup and left switched off, and later starts together with two more restored hosts and two that have been off since those backups, while no other host answers, a disk that those five once kept can be served as of the backups. Start a restored host at once, or empty it.

## How it showed

In a review of the fix of bug 1. Two of five keepers slept through a move. A third was restored, left off, and went `out`, and health returned to `ok`. Later the last two were restored, and all five
started while the log's three other keepers were paused. A saved write read as zeros. Only two folders were lost between two reports of `ok`.

## Cause

No seat was lost, so the takeover heard only the seats and the homes, which were those five again. The rule took one of the three that stored the move to be intact. But `ok` says nothing of a node that is `out`.

## Fix

The epoch's losses list each node that returns after the list had been emptied without it, until it is emptied again (`Losses::returned`). A roster notes the epoch in which its set was chosen. One that seated a node before
such an absence is known to be old, as in [bug 128](128-old-roster-after-removal.md). The takeover asks every member for a newer one, and goes on from no other.

## What was tried

That needs a recent epoch. If the five start alone, they have only the epoch of their backups, and just what they would have after a plain power cut. Hearing every member whenever the epoch doesn't list a keeper's new incarnation would stop them, unless they were
the whole cluster then. But one dead voter would then stop every disk after a power cut. That has not been tried.

The list is emptied a few seconds after health is ok, so a node that returns within those isn't noted. The first fix had a takeover hear every member after any return from `out`. That closed the gap, but swarm seed 75 then waited for an operator after a
plain power cut. Having health wait until the list is emptied has not been tried.

## Cost

One more field in the epoch and in a roster, and one more epoch after a node returns from a long absence.

## Tests

In the simulator, `old_sets::a_saved_write_survives_two_rollbacks_and_the_return_of_a_keeper_that_was_restored_long_ago` failed without the fix.
`old_sets::keepers_that_hear_of_no_later_epoch_do_not_serve_a_log_that_has_left_them` is expected to fail.
The model's `pointers_three_return` goes on from an old set without `AbsenteeHearsAll`, and is safe with it. It gives every taker the newest epoch.
