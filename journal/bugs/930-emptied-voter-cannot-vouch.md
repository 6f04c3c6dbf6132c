# Bug 930: members that missed an era of three voters stay behind once one of those is emptied

Status: fixed.

## How it showed

Seed 31 of the membership's `two_voters_may_forget_anything` never settled, within two losses. n0 and n3 were cut off while n1, n2 and n4 began an era, and then n4 was emptied.
The voters waited for `confirm-voter`. That was given through n0, which had stayed in the era before, and so did nothing. No data was at stake.

## Cause

n0 needed three vouchers, or all of the era's voters. Only two folders of the era were left, and the rule waited for the third though an empty folder answered under its name. Agreement counts such a voter as gone.

## Fix

An emptied voter is excused, if every other voter of both epochs vouches, and the vouchers and the emptied make three. Were the era a drill's, those would be three lost hosts, and all the other voters that the node knows of.
A folder counts as emptied only if its own epoch doesn't list it, so a host that the real cluster replaced after a drill's backup is no help to that drill. The answers were already being asked for, so nothing more is sent.

Simply leaving emptied voters out of "all the voters" was only thought through: one folder of a drill and one empty one would then draw in the third host of three.

The first try matched the node's own voters by id, and seed 31 still failed: the era's first epoch had replaced n2. They are now matched by name and address too.

By reading, two members that both still take each other for voters stay behind, since they could be the real cluster. `confirm-voter` must then be given on a host that has the era.
The model of eras has no emptied hosts, so it doesn't check this rule.

## Tests

`members_that_missed_an_era_of_three_voters_take_it_on_though_some_of_those_are_emptied` fails without the fix. `emptied_voters_are_excused_only_if_nobody_is_left_to_differ` has the rule's limits.
Bug 901's fix may shift seed 31, so that seed was also run with it backed out: it fails without this fix, and passes with it.

Seeds 0 to 368 pass in both weathers within two losses. Beyond two losses, 232, 248, 250 and 282 fail in the test's `record_repair`, with or without this fix, though every node is up and in one epoch.
By reading, the test takes the highest number that it has ever seen for the newest epoch, and that may be an undone one. That wasn't traced.
