# Bug 1903: a drain of outdated copies waits while one of their homes is full

Status: open.

Harm: stop.

Known issue: A node whose copies were overwritten while it was away can't drop them while one of their homes has no room at all, so its drain waits. Make some room on that home, and it ends.

## How it showed

In an outside test of [the fix of bug 1701](../dropping-copies.md), which caused it. The drain waited until room was made, and meanwhile the homes read 1,197 MiB in 40 s for 19 MiB of copies.

## Cause

A home can't tell a block that was rightly overwritten from one that an undone write replaced. So it must take the old block back before the other copy goes, and a full one can't. Each retry reads everything again.

## Fix

None was tried. A committed checkpoint's pins could excuse such blocks, if every home reads and serves all that those name. That is a second proof for dropping a copy, and should be modelled first.

## Tests

`returning::a_drain_of_outdated_copies_ends_beside_a_full_home` is expected to fail.
