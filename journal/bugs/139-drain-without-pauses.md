# Bug 139: a guest waits over a second while a drive is drained onto a slow one

Status: fixed.

## How it showed

`drains_move_every_write_and_never_go_below_three_copies` failed, at 1.14 s, when other fixes shifted its timing. On other seeds it had failed now and then before them.

## Cause

The mover is meant to leave the drives to guests for half of the time, and paused after each chunk of an object but its last. Objects of one chunk were therefore moved with no pause at all.
Every checkpoint queued behind the mover's commits on the slow drive, and took up to 0.57 s. A write that was waiting for memory sat through three of them.

## Fix

It pauses after an object's last chunk too, once the source has been dropped.

## Cost

Objects of up to 512 KiB move between a node's drives half as fast, and full ones about 7% slower, by arithmetic.

## Tests

That test, unchanged. Over seeds 0 to 23 the longest wait was 0.57 to 1.14 s without the pause, and 0.39 to 0.73 s with a trial of it.
Writes that wait for memory are not let in strictly in order of arrival, which nothing promises. None starves: those that wait are woken oldest first, and only one that comes in that same moment can pass them.
`no_write_starves_while_many_wait_for_memory` holds each to two turns of the others. No code was changed for it.

## Attack

A tester drained some 300 to 400 mostly small objects between two drives of a real node three times, under a checked guest, onto a drive whose syncs took 20 to 40 ms. One drain had its target stall for 3 s, and one was cancelled and begun again.
The guest's longest wait was 0.02 s, `check` passed, and everything read right. That guest was light, and wasn't made to wait for memory.

By reading, the new pause comes after the source is dropped and the gain reported, so it opens no race. Nothing was found.
