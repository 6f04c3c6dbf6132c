# Bug 136: Five voters fork if two are rolled back and three that had left come back without their memory of it

Status: open.

Known issue: if two hosts are restored from an old backup and reach only the other three voters of that time, none of which remembers anything later, they bring the old cluster back. That takes a removed host started on a backup too, or on an empty folder under its old name. Wipe removed hosts, and give new ones new names.

## How it showed

In a review of the fix for [bug 2](02-removed-voter-forks.md). n3 and n4 were switched off and removed, n2 later on, and three others joined. Then n0 and n1 were rolled back, the three that had left were started, and the present
members were late. With n2 on an older copy, or on an empty folder, they made a second epoch with a number that had been used. Only two members had lost anything.

## Cause

Three of five store every decision, and the rules count on one of them to remember. But one that has left is no member, so nothing that happens to its folder is among the two losses. The five see just what they would after a
plain power cut, or one with a drive replaced.

## What was tried

Only the analysis. It is the argument of [bug 135](135-power-cut-needs-an-operator.md) again, so the only cure is the same: to wait for an operator when three of five voters are unproven. Every cluster would then stay stopped after every power
cut. The promises put right data first, so that cure is still to be tried. It changes every test that has a power cut. A narrower one, to wait only if an empty folder answers as well, would close one of the two cases.

## Cost

None so far.

## Tests

`a_removed_voter_on_an_older_copy_makes_no_epoch_with_two_that_are_lost` and `an_empty_folder_under_a_removed_voters_name_makes_no_epoch_with_two_that_are_lost` are expected to fail. The model leaves both cases out.
