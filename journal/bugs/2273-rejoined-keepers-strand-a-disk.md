# Bug 2273: a lost keeper that rejoins leaves a disk that can be neither salvaged nor deleted

Status: fixed.

## How it showed

In an outside test of restarts. All five keepers of a disk died and were given up, and one or all of them then rejoined. `accept-loss` and `disk delete` exited 3 each time. [Bug 1729](1729-rejoin-erases-last-copies.md)'s fix caused it.

## Cause

A node that rejoins keeps its logs, under a new id. A salvage looked for survivors by their old ids, and found none. But the log was no longer nowhere, so a deletion waited for a takeover.

## Fix

A salvage that finds no other survivor seats the members that have a checkpoint of its branch. No format changed. The models have no removals, so they lack this rule and [the next](2274-given-up-salvage-outranks-the-log.md).

## Tests

`salvage::old_logs::a_disk_whose_keepers_were_all_given_up_is_salvaged_from_those_that_rejoin`, which wasn't run without the fix. The outside test no longer shows the bug, and reads the whole disk.
