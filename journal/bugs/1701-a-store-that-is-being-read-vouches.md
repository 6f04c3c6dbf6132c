# Bug 1701: good copies are dropped on the word of a store that is still being read for damage

Status: fixed.

## How it showed

In an outside test of recovery. Three hosts whose data files were cut short went out and were repaired, with `ok` and a clean `check` in between. Seconds after they started again, 5 of 96 objects were gone.

## Cause

A home answered an offer from its store's index: it covers as much, and no damage is known. The stand-in dropped its copy on three such answers. Only health knew that the store was unread.

## Fix

A copy is dropped only on a `Redundant`: proof that the copies which stay have just read its blocks from their own drives. [The decision](../dropping-copies.md) has the options and the cost. No format changed.

A home that runs 0.2.0 compares without reading, so it is first asked to read its whole copy. At first every home was, until `cluster upgrade`, and an outside test saw 610 MiB read for 100 small writes. And a source that runs 0.2.0 is told that the copy is damaged, which makes it ask for a fetch, and that reads. Neither reading is paced. Between two nodes of 0.2.0 the bug remains.

## Tests

`returning::no_copy_is_dropped_on_the_word_of_a_store_that_is_still_being_read`. With the reading switched off it loses a saved block, which `sabotage::confirm_unread` checks at every run. The outside test no longer shows the bug.
