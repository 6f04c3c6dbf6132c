# Bug 60: A newcomer replaces a healthy member that it alone can't reach

Status: fixed.

## How it showed

A new host was given n5's name by mistake, and its link to n5 was blocked. It replaced n5, which was up and answering everybody else.

## Cause

Only the newcomer asked whether the name's holder still runs.

## Fix

A voter calls the holder before it takes a wish for its name, and refuses if that answers (`membership/src/chair.rs`). The newcomer then exits, saying that the name is taken.

## Cost

One more call when a node is replaced. If the old address swallows it, admission takes up to 1.5 s longer.

## Tests

`a_newcomer_that_alone_cannot_reach_a_member_does_not_get_its_name`, which fails without the fix. In the original case the newcomer is now refused.

## Attack

A review read the fix, and ran nothing new. Only the voter that takes the wish calls the holder, so a holder that both it and the newcomer can't reach could still be replaced: [bug 154](154-replaced-though-other-voters-reach-it.md).
