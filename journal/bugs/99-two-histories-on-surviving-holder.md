# Bug 99: after a salvage, copies can disagree with a holder that survived

Status: open.

Known issue: if a disk's gateway was cut off with unanswered writes, its VM went on elsewhere, and three of its keepers are then lost before the cut-off ones have caught up, the blocks that both wrote can read differently from one holder to the next after `accept-loss`.

## How it showed

It was predicted while fixing [bug 19](19-two-histories-after-rejoin.md), and then reproduced in the simulator: that bug's run on nine nodes, where one holder of the object is no keeper, and survives.
Agreement is halted so that the log doesn't move, and recovery is paused so that it doesn't spread that holder's blocks first. One snapshot then reads in three ways.

## Cause

The salvage takes up records that were never committed, and writes them back at their old positions. The surviving holder has the committed writes of those positions, and keeps them.

## What was tried

No fix yet. Two were thought about. Dropping the records after the mark loses saved writes in the usual case, in which they were committed. Moving them past the leap changes the ids of snapshots that
clones may name, and of staged blocks that were promoted. What is left is to compare the tail with what the holders have before it is written back, and to give it up if they differ.

## Cost

None.

## Tests

`salvage::rejoining::a_snapshot_taken_after_a_salvage_reads_alike_on_a_holder_that_survived_with_another_history` is expected to fail. Its control passes.
