# Bug 3340: a link that is broken is forgotten, and the only way round it is found up to 8 s late

Status: fixed.

## How it showed

The test of [bug 2605](2605-relay-is-sought-late.md) waited 4.05 s against its limit of 4, after other changes had shifted its schedule. It had been passing by luck: over twelve seeds and fourteen lengths of the relay's absence, the worst wait was 8.5 s.

## Cause

That fix has a link count as broken until it answers, but only the task that watches the node knew so. The task ended whenever no call failed during one of its pauses.
That happens once the gateway has lost its log, and has only a few long calls under way. The next watch took the node for one that may be dead, and doubled its pauses up to 8 s.

## Fix

The watch on a broken link goes on until the node answers directly, or is marked down. The worst of those 168 waits is now 3.15 s, and their median 1.5.

## Tests

`links::a_broken_link_is_remembered_while_no_call_fails` has twenty of them, among which were waits of 8.5, 7.6 and 6.4 s. Bug 2605's test keeps its seed and its limit.
