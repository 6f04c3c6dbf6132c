# Bug 2427: a bare `accept-loss --yes` succeeds where nothing is lost

Status: fixed.

## How it showed

It was on the list of leads: the command exited 0 on a cluster that was merely degraded.

## Cause

With no node missing, it was refused only if health was `ok`.

## Fix

It is also refused if health is `degraded`, fewer than three hosts are short of copies, and the stakes list nothing.
With three, as after any power cut until the survey has ended, it is still taken, since it may be the only way on.

## Tests

`a_cluster_that_is_only_being_repaired_has_no_loss_to_accept` fails without the fix.
