# Bug 2370: damage in a staged write escapes the reading of its store

Status: fixed.

## How it showed

In the simulator's seed 387, a node restarted with its data file zeroed. It read its store and mended what it found, and health became `ok`. A check then found one damaged block in `d701/s256@58`. No read was wrong.

## Cause

The log shows a staged copy of that slot failing its checksum, never being mended, and nothing about `s256@58` until the damage was found again 32 s later.

Write-back moves a staged block into its object by reference, unread. `read_all_copies` listed each partition once, and took a copy that has gone for sound. So a block that moved after its object's turn, and before its own damage was marked, was missed.

## Fix

The reading goes the way that blocks do: first a partition's staged copies, and then its objects, which it lists afresh. A marked block is never promoted.
Nor, now, is any block of a copy whose damage was seen and couldn't be marked, since that finding would go with the copy. The gateway then sends the bytes.

It costs one more listing of each partition. Refusing every promotion while a store is unread wasn't tried: a large store takes a day to read, and each large write would be sent to it twice meanwhile.

## Tests

In the drives' `staged_damage`, one test promotes a damaged block at 20 moments of a start, and one promotes from a copy with unmarked damage. Both fail without the fix.
