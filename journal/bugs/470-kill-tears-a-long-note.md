# Bug 470: a kill tears a long note beside a socket, which could let a replaced VM reach its successor's disk

Status: fixed.

## How it showed

It was a lead from the review of [bug 298](298-full-filesystem-tears-a-note.md), which a developer followed up. A program that overwrote 12,000 bytes on tmpfs in a loop was killed 200 times, and left a mix of old and new bytes 88 times. No real node was made to show it.

## Cause

The note was overwritten in place, and the kernel looks for a fatal signal between the pages of one write. A torn note is taken for none, which frees every process that it bound. It takes some twenty clients to pass one page.

## Fix

A note of more than a page is written to another file, which is then renamed over it (`node/sockets/note.rs`). A shorter one is still written in place, within one page, so that a VM can reconnect on a full filesystem.
By reading, that also settles a full filesystem that copies on write: it takes or refuses a page whole. None was tried.

## Cost

On a full filesystem, a socket that has over twenty or so bound processes refuses clients. It used to do so only when its note needed another block.

## Tests

`no_write_that_a_kill_could_cut_short_goes_to_the_note_itself` fails without the fix.

## Attack

A tester bound 90 living processes to a real node's socket, which made a note of 16 KB, and killed the node 25 times while the new file existed. The note was never torn, a replaced process was never let in,
and no such file was left after the last restart. A full filesystem wasn't tried.
