# Bug 4401: one slow drive fails the reads of a disk that has just moved

Status: fixed.

## How it showed

An outside test of repair, by a model, slowed one host's drive to 0.6 s an operation while a guest made staged writes, and opened the disk at another node within that time. Reads got `EIO` after 25 s, with every node up and two good copies at hand. If the drive hung instead, they waited 6 to 16 s.

## Cause

The new gateway has only pointers to the staged writes. The quick holders had promoted the blocks, so only the slow one still had the staged objects. The gateway asked for those first, one write after another, and waited for each. Where it did ask for promoted blocks, it went through the nodes in a fixed order, and gave each 10 s.

## Fix

Each of those waits now [lasts 100 ms before the next way is tried too](../first-good-copy.md), and the first good answer ends it. An object's next write begins with the way, and the node, that served the last.

Blocks are given up as lost on the same answers as before.

## Cost

On a link so slow that one write takes over 100 ms, its bytes may be fetched from all three holders.

## Tests

`a_successor_reads_staged_writes_without_waiting_for_a_slow_holder`, in the simulator's `searches.rs`.
Without the fix, its 32 reads took 19 s. Its first form passed on the old code too. That killed the gateway at a holder's next write to its drive, which was probably a probe, and it now waits for write-back to be sent.

Both of the outside test's scripts were run again, and showed nothing.
