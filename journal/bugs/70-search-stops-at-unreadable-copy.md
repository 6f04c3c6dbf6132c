# Bug 70: a read fails although running nodes have the block

Status: fixed.

## How it showed

One home was off, one had a bad block, and the third was draining and well. Or one was off, one had a drive that hung, and the third was behind, with a stand-in that had what it missed. Either way the read failed after 25 s.

## Cause

The search believed the first claim to a whole copy, even when that copy couldn't be read. So it asked no further nodes, and joined no pieces.

## Fix

Copies that claim the whole version and haven't served it are left out, and the search then goes on to the other nodes and to joining (`holder/client/read.rs`).

## Cost

A read of a block that has no good copy now asks every node, within the existing limit on such broadcasts.

## Tests

`copies::short_search` in the simulator, which has both original cases. Each fails in all ten seeds without the fix, and the controls pass.

## Attack

A review read the search, and ran nothing new. It suspects one case that is left: an unreadable whole copy beyond the first eight nodes would still keep pieces that are also that far from being joined. That was so: [bug 328](328-damaged-far-copy-hides-pieces.md).
