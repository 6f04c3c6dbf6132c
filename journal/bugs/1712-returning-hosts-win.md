# Bug 1712: good copies are dropped on the word of returning hosts whose blocks have rotted

Status: fixed.

## How it showed

In an outside test of drives, in 2 runs of 5. Three hosts of eight went out one at a time, and came back together with 30% of their blocks rotten. Up to 38 of 3,000 saved writes then gave errors.

## Cause

That of [bug 1701](1701-a-store-that-is-being-read-vouches.md). These stores had been closed cleanly, so heeding the mark of an unread store wouldn't have helped.

## Fix

A copy is dropped only on a `Redundant`: proof that the copies which stay have just read its blocks from their own drives. [The decision](../dropping-copies.md) has the options and the cost. No format changed.

## Tests

`returning::no_copy_is_dropped_on_the_word_of_hosts_that_have_rotted_while_away`. With the reading switched off it loses a saved block, which `sabotage::confirm_unread` checks at every run. The outside test no longer shows the bug. In the objects' model, `rotten_home` loses a block without the rule `DropNeedsReading`.
