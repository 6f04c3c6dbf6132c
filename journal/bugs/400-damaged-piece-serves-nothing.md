# Bug 400: on full drives, one bad block makes the rest of an object that is in pieces unreadable

Status: fixed.

## How it showed

In an attack on the fix for [bug 167](167-pieces-need-room-to-be-read.md), in the simulator. An object was in two pieces on full drives, and one block had rotted in each copy of the older. Its other blocks then couldn't be read.

## Cause

A copy with any damaged block didn't answer `Unwritten`, and the reader asks that of every piece.

## Fix

It answers if its map can be read. A damaged block keeps its entry, so it counts as written, and its read is refused as before. Ordinary reads trust the same map in the same way.
A piece with a leaf that can't be read still doesn't answer, even for blocks in other leaves.

## Cost

None.

## Tests

`a_damaged_piece_serves_its_other_blocks_while_the_drives_are_full` fails without the fix.

## Attack

A review read it, and ran nothing. A missing entry would here give an older block, where an ordinary read is only refused, so it looked for a way to lose one. Rot, torn overwrites and lifted shadows all leave an entry, and a map that can't be read gives no answer.
