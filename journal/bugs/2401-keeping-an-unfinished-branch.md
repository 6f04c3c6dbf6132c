# Bug 2401: keeping the branch of an interrupted resume gives up saved writes

Status: partly fixed.

Harm: data.

Known issue: Until `cluster upgrade`, if a resume is cut short and one of its hosts then loses its folder, `accept-loss --keep` of that side gives up writes that only the absent hosts have. After the upgrade, that takes eight interruptions in a row.

## How it showed

In an outside test of [bug 1560](1560-a-loss-after-an-interrupted-resume.md)'s fix. 3,000 writes were saved on n0, n3 and n4. n0 to n2 resumed, and the power failed while they copied the tail. Then n0 was rolled back, or was emptied after a second interruption. The `accept-loss --keep` that `status` advised left 504 to 2,013 writes, though n3 and n4 had all.

## Cause

A salvage took the new branch for a history of its own, and dropped what its parent's keepers had. A takeover could retract only one branch, and none beside a later proposal. The earlier test had four writes, which one message copies, so it never lost any.

## Fix

A roster counts its newest branches whose takeovers never ended. A takeover retracts all of those at once, and finishes a retraction that was itself cut short. A salvage that keeps such a branch always keeps its parent too.

The count is the top byte of a number that rosters already had, so no layout changed. These were only thought through:

| Option | Why not |
|---|---|
| Go back to whichever branch the absentees are on | A branch in between may have served, and after a false word the two would mix. |
| Compare the keepers' last records | That can't show which branch a generation is of. |
| Mark the seats that were excused | It doesn't say how far to go back. |

## What is left

A keeper of 0.2.0 drops its records on a retracted roster, and would misread the count, so both begin with `cluster upgrade`. And at most seven branches are retracted, so it takes eight interruptions in a row and then a loss to defeat this. An outside test did that with nine, and kept every write with six.

## Tests

In `interrupted_resumes`, the two tests of this bug lose writes with the rules taken out, and `so_it_does_before_the_cluster_is_upgraded` is expected to fail. The model now judges `--keep` wherever nothing was undone, and `histories_resume_cut_short_twice` loses a write without `KeepingIncludesTheParent`. No test cuts a salvage short while it retracts.
