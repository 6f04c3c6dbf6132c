# Listing what has changed between two snapshots

## The problem

After 5 MiB of change, the next export of a disk with 120 MiB of data was 125 MiB. Backups and mirrors need the changed ranges, at a cost that follows the change. A missed block is silent corruption in every later backup.

The inode is not enough. It has one version for each object, and a write after a snapshot goes into the same object. So it shows which 4 MiB slots have changed, and not which blocks.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | One 4 KiB write costs | Against it |
|---|---|---|
| List whole slots, from the inodes alone | 4 MiB read and sent | 1,024 times too much |
| Read both versions of each changed slot, and compare | 8 MiB read | The same. It is kept for when no holder has a whole copy |
| Keep a dirty bitmap in the inode | nothing | A new stored format, work in every fold, nothing for snapshots that exist already, and a rule each for rollbacks, branches and deleted snapshots |
| Walk the inodes, and ask a holder of each changed slot | two page reads and one small call | It needs holders to answer |

A holder already knows the position of every block, so nothing new is stored.

## Why it can't miss

It compares ids, and never asks which snapshot came first. Two positions are compared only within one object, which is written in one branch and never after a rollback. Both snapshots come from one description of the disk.
The holder answers by the same function that serves reads (`rules::served`), so a block is left out only if a read at the later version would get a write that the earlier version has too.

`Snapshot::id` leaves the root's branch out on purpose, so that a URL outlasts a power cut. That is wrong for a backup's base: a snapshot in a log's tail is folded again after a salvage, perhaps from other records. So `content_id` has the branch.
We reasoned this, and have no schedule that shows the two contents differing.

## What it lists needlessly

Merging layers and flattening write blocks again into another object, and the diff can't tell that from a guest's write. So the first backup after a power cut can send all of each slot that the guest has written since.
Asking holders for the two blocks' checksums, and reading those that agree, would stop the sending but double the reading. That wasn't tried.

## Checks

`diffs::` in the simulator's tests:

- Random histories of 100 steps have writes and trims of any alignment, resizes, rollbacks, flattening, reused names, power cuts, three restores and a salvage. Every pair of snapshots is compared byte by byte, in both orders. `KELPIE_DIFF_SEEDS=40` runs more than the usual three.
- Three changed blocks of a 16 TiB disk, at a node with nothing cached, took 12.5 simulated ms with data in 2 pages, and 11.5 ms with data in 1,024.
- The diff stays exact with two of three holders dead.

The test's first version wrongly assumed that removed nodes rejoin without having heard of their removal. It ran on with four nodes, and then stopped at the next power cut. It now asserts that all are back.
