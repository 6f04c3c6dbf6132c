# Bug 3900: one keeper's old mark makes audits of a deleted disk fail

Status: fixed.

## How it showed

Seed 1011 ended with "leaks remain". Three dead staged copies of a deleted disk stayed on one node, and for two minutes every search said that some copies "could not be searched for leaks, since their disks can't be read". No disk was unreadable, and nothing was lost.

## Cause

The disk had been deleted while one of five nodes was down, and lived on for a clone. With a line of logging in `Gateway::judge`, 134 of 656 reads of its mark gave position 80, from before the deletion, and the rest gave 84. So one keeper of five had missed the last checkpoint. A keeper with a seat and no records needs no writer, and a deleted disk gets none until a clone lets go, so it stayed behind.

Any committed mark is safe to judge by, but this one named the live inode's root, which had been freed. Each judgement picks a keeper at random, so one in five failed, and a failure skips the rest of the batch. The seed allows one pin for each judgement, so a node needed many in a row to reach its last copies. With the product's bounds a batch usually takes one. 0.3.0 picks its keeper in the same way.

## Fix

A node remembers a mark by which it failed to judge. If a later mark of that disk has served, and 30 s later a keeper still gives the old one, it asks again, up to 8 times (`gateway/src/outdated.rs`). That only chooses among committed checkpoints.

The first try had no 30 s. It passed the seed, but shifted 1 of 154 other seeds (`--fill` 1). With the wait, 87 of 87 seeds of nine kinds kept their traces, that one among them.

## What is left

The keeper is not brought up to date. That would take a writer, and messages that shift every schedule. So until a node's own audit has met both marks, and for 30 s more, `kelpie check` can still say that some of its copies could not be searched.

## Tests

Seed 1011, which is in the sweep, and the unit tests in `outdated.rs`. No script builds the case, so the seed stops covering it once schedules shift.
