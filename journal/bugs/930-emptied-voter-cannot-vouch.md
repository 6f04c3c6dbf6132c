# Bug 930: members that missed an era of three voters stay behind once one of those is emptied

Status: fixed.

## How it showed

Seed 31 of the membership's `two_voters_may_forget_anything` never settled, within two losses. n0 and n3 were cut off while n1, n2 and n4 began an era, and then n4 was emptied.
The voters waited for `confirm-voter`. That was given through n0, which had stayed in the era before, and so did nothing. No data was at stake.

## Cause

n0 needed three vouchers, or all of the era's voters. Only two folders of the era were left, and the rule waited for the third though an empty folder answered under its name. Agreement counts such a voter as gone.

## Fix

The word is `confirm-history`, and is given through a host that has the era.

The first fix excused an emptied voter instead, if every other voter vouched and the vouchers and the emptied made three. It argued that a drill could pass only if three hosts were lost. A second reading broke that:

- An empty folder may be only unmounted, and so no loss.
- An operator who finds three folders of a drill is told to empty them. After the second, the third would draw in the real hosts, which have the last copies.

So that rule is gone. Neither attack was run against it, but its own test had just those answers, and asserted that the era was taken on.

## Tests

`members_that_missed_an_era_of_three_voters_take_it_on_though_some_of_those_are_emptied` now asserts that they stay behind until the word.

## Seeds beyond two losses

`the_cluster_converges_even_if_everybody_forgets` failed in seeds 232, 248, 250 and 282, though every node was up and in one epoch. The fault was the test's: it took the highest number that it had ever seen for the newest epoch.
In 232 that was epoch 13, which was undone, while all nodes had epoch 5 of a later era. In 248 it was epoch 24 of an era that everybody had forgotten. The other two had shifted by the time of the trace, which found eight such moments in all.
The test now goes by the epoch that the nodes have settled on, and seeds 200 to 289 pass in all three weathers.
