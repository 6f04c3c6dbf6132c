# Bug 4246: one snapshot of a host's large disks takes its node far beyond its memory, and stalls its guests

Status: fixed.

## How it showed

In an outside test at the limits of size and count, by a model. 48 disks of 1.9 TiB on one gateway were taken in one group. The node went from 326 to 1,019 MiB, against a bound of 768, and writes waited 2 to 3 s. 67 aged disks of 100 GiB did the same.

## Cause

Each disk may put off rewriting 16 MiB of inode pages, and nothing counted that debt for the node. A record that stores the inode was charged for all of it at once, with no wait, and every disk then built its pages together. The charge was to the guests' budget, so they all waited.

## Fix

The checkpoint borrows that memory before it folds, from 96 MiB apart from the guests' budget, and gives it back once the pages are on three hosts. The snapshot's record doesn't wait, so neither does a group's pause. A loan is only ever held by a checkpoint that is under way, so none waits for itself.

One disk's trouble mustn't hold the others' checkpoints up:

- A disk asks only once its keepers have confirmed it, and gives the loan back whenever its fold fails, as on a lost page.
- While others wait, its write-back isn't spread out, and after 5 s it gives way, as a shed tail does. Each turn that it loses doubles the next.
- Less than 512 KiB needs no loan.

Only thought about: bounding the node's whole debt, which would have large disks rewrite their pages more often all the time; and storing a directory at a time, which changes when a fold's pages can be read.

## Cost

A large disk's checkpoint may wait for others' pages, and its snapshot can be cloned only after that. A guest that fills its share of memory in that time waits too.

## Tests

`large_disks::a_group_of_large_disks_takes_none_of_the_guests_memory_and_holds_up_no_write` had 57 MiB count as dirty before the fix, of 32.

The outside test's script was run again, once. The node's peak was 436 MiB, where it had been 1,019, and the longest write took 39 ms, where it had taken over 2 s.
