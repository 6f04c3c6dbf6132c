# Bug 201: which blocks a rejoin brings back depends on the order of the hosts

Status: open.

Known issue: After `accept-loss`, a block that only the hosts which were given up had may stay an error when they rejoin, if a lost write overwrote it on some of them and not on others.

## How it showed

In a review of [bug 145](145-rejoin-drops-a-copy-before-it-is-used.md)'s fix. It is [bug 200](200-rejoin-discards-what-another-host-has.md)'s case, except that the survivors have no copy of the object at all.

## Cause

The first host to rejoin finds no other copy, and keeps its own as it is, with the lost record's block. That has replaced the one that the disk names, which reads as *gone*.
The host that has that block then sees a whole, undamaged copy, and drops its own. A merge couldn't take it anyway, since the later block replaces it.

## What was tried

The fix that was tried for bug 200, which the test was run with, didn't reach it: nothing is fetched from the first host, so nothing is cut.
That host would have to cut its own copy, and a store can only add to a copy or free parts of it. It takes a new, atomic operation that also takes coverage away, and that wasn't attempted.

## Tests

In `salvage::rejoining`, `a_block_of_an_object_with_no_other_copy_returns_if_the_host_that_has_it_intact_rejoins_last` is expected to fail. `..._rejoins_first` is the control.
