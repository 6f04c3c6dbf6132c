# Bug 2230: two removed founders and one rollback bring a cluster of three back

Status: fixed.

## How it showed

A review of [the margin](1722-resume-after-a-rollback.md) suspected three seats, and the simulator showed it. Two of three founders were removed, with no `--yes`, four hosts joined, and a write was saved. After a power cut the two started with the third founder, which was back on a snapshot. A plain `cluster resume` served the older block.

## Cause

All of three counted as a margin. But a decision that gives up two of three is stored by one, and one rollback erases it.

Founders that only went `out` can't do this, since all three store the cluster's growth. Nor can three of five voters that went `out` in turn: the last of them has an epoch in which the others don't vote. Both were suspected, and both were run.

## Fix

A margin is four, however many the seats. Three voters wait for `confirm-voter`, whose question, whether the list of members is current, is the one that matters here. `resume --yes` also goes on.

So `--trust-drives` no longer spares a cluster of three its command after a reboot ([bug 135](135-power-cut-needs-an-operator.md)). Its three folders have the same bits after a plain power cut as in the case above, so no rule can serve the one and not the other.

## Tests

`rivals::margins::two_of_three_founders_that_were_removed_do_not_resume_with_one_rollback` read the older block before the fix. The two refuted cases are beside it. The model's `three_voters_two_retired_one_false_word` forks without `WordNeedsAMargin`.
