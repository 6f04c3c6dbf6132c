# Bug 2401: keeping the branch of an interrupted resume gives up saved writes

Status: fixed.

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

## Format 10, and eight interruptions

A keeper of 0.2.0 drops its records on a retracted roster, and would misread the count, so both began with `cluster upgrade`. [No node runs on format 10 now](../no-format-10.md). A roster that format 10 left in mid-resume still counts nothing, until its log has been taken over once.

At most seven branches are retracted, and an outside test defeated that with nine interruptions in a row and then a loss. `accept-loss --keep` now reads the rosters of the nodes that it names, and refuses if one has more unfinished branches than that.

The way out is to keep the other side. That is an ordinary choice between two histories, and gives up any write that only the refused side has, as the refusal says. Merging the two was only thought through: the counts show that the other side is at the right depth, but not that it is the ancestor, and a drill's branch could be at that depth too.

## Tests

In `interrupted_resumes`, the two tests of this bug lose writes with the rules taken out. `a_side_with_more_unfinished_branches_than_can_be_retracted_is_not_kept` has takeovers stall for ten minutes, is refused, and then reads every write from the other side. The model now judges `--keep` wherever nothing was undone, and `histories_resume_cut_short_twice` loses a write without `KeepingIncludesTheParent`. Its first draft repeated the ordinary interruption, and the copying ended in the fourth. No test cuts a salvage short while it retracts.
