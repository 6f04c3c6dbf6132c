# Bug 1903: a drain of outdated copies waits while one of their homes is full

Status: fixed.

## How it showed

In an outside test of [the fix of bug 1701](../dropping-copies.md), which caused it. The drain waited until room was made, and meanwhile the homes read 1,197 MiB in 40 s for 19 MiB of copies.

## Cause

A home can't tell a block that was rightly overwritten from one that an undone write replaced. So it must take the old block back before the other copy goes, and a full one can't. Each retry reads everything again.

## Fix

If a draining node can't drop a copy beside such a home, it fetches the later blocks itself, up to what all three homes have. Its ordinary audit then frees the old ones, unless a checkpoint names them, and the homes have nothing to take back.
Letting a checkpoint's pins excuse the old blocks was only thought through: it would be a second proof for dropping a copy, and this needs none.

The draining node needs room for those blocks for about a second. If it is full as well, the drain waits for room as before. A node that isn't draining keeps its copy until the home has room, and its retries still read.

## Tests

`returning::a_drain_of_outdated_copies_ends_beside_a_full_home` was an expected failure, and now also reads every block. The outside test wasn't run again.
