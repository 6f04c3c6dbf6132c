# Bug 328: a read fails although draining nodes have the block

Status: fixed.

## How it showed

The case that the review of [bug 70](70-search-stops-at-unreadable-copy.md) suspected. One home was off. Two were draining: one with a bad block, and one that was behind, with a stand-in that had what it missed. The read failed after 25 s.

## Cause

Whole copies that hadn't served the read were left out only after the search of the nearest nodes, and not after that of the rest.

## Fix

They are left out wherever copies are tried, before it is decided whether joining helps (`holder/client/read.rs`).

## Cost

None.

## Tests

`a_damaged_whole_copy_on_a_draining_node_does_not_keep_pieces_from_being_joined` fails in five seeds of five without the fix, and its control passes.

## Attack

A review read the search as merged with the fix for [bug 167](167-pieces-need-room-to-be-read.md), and ran the tests of both. It found nothing.
