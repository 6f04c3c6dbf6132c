# Bug 4001: a reboot just after a restore's confirmation hides the fork beside a node that ran on

Status: fixed.

## How it showed

In a reading of [bug 3822](3822-old-survivor-hides-the-fork.md)'s rules, and then in the simulator, with every host on 0.4.0. The restored hosts rebooted 2 s after `confirm-voter`. `status` then named no fork, so a plain `accept-loss` would have taken up the undone writes.

## Cause

A stranded log's end is raised to that of a keeper which has never stopped and has no note, since a late writer's records may still reach it. The exception for a restore needed three keepers that looked like copies.
They stop looking so once they have noted the log as stranded, been listed, and restarted. A survivor whose log is idle makes its own note only some seconds after the listing.

## Fix

Bug 3822's first rule now holds in every format, and no other keeper raises the end that three unseated ones have noted.

It can cost a needless choice: if three keepers have lost their seats to damage, and a late record reaches a fourth after they have made their notes, that is a fork. Keeping every node ends it. This was only reasoned.

## Tests

`left_out::a_reboot_just_after_the_confirmation_hides_no_fork_beside_a_node_that_never_stopped` fails without the fix.
