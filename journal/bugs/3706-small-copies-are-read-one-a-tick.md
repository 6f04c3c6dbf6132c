# Bug 3706: after a power cut, a store is read at one small copy for each tick of the timer

Status: fixed.

## How it showed

In [a rehearsal on ten machines](../fleet-at-its-size.md), health still said that stores "are being read for damage" over five minutes after a power cut. Each had 1.4 GB in 180,000 copies, which should take seven seconds.

## Cause

The reading's pacer saved nothing up, so it slept after every step. A step of 8 KiB owes 40 µs, and a real sleep lasts a millisecond or two. The simulator's sleeps are exact, so it couldn't show that.

## Fix

The pacer saves up 10 ms. Five nodes with 30,000 copies each were `ok` 5 s after a cut, and had taken 46 s, in one run of each on a busy machine.

## Tests

None, since it is a speed. The pacer that rereads copies with known damage is of the same kind, and was left: it has few to read.
