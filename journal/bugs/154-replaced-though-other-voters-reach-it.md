# Bug 154: A newcomer replaces a member that it and one voter can't reach

Status: fixed.

## How it showed

In a test of the doubt that the review of [bug 60](60-live-name-taken.md) had left. A new host was given a running node's name, and was cut off from that node, as were some voters. It replaced the node, which another voter could reach.

## Cause

Only the voter that took the wish called the name's holder.

## Fix

It calls by way of every other voter as well (`membership/src/chair.rs`). A node that no voter can reach may still be replaced, since nothing tells it from a dead one. It stops when it learns of that.

## Cost

Up to four relayed calls when a name is taken from another address. If a voter is silent, such an admission takes up to 1.5 s longer.

## Tests

`a_member_that_any_voter_can_reach_keeps_its_name`, which failed without the fix.

## Attack

A review read the fix and its test, and found nothing. It ran nothing new.
