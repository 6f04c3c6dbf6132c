# Bug 167: on full drives, blocks of an object that is in two pieces can't be read

Status: fixed.

## How it showed

In about one of 400 swarm seeds whose drives stayed full, a read waited for the holders for 25 s and failed, through each gateway that tried. The cause below came from reading, and a script then showed it.

## Cause

The homes have the object up to some version, and stand-ins have a patch from there on. Neither can vouch for an older block at the newer version, so `Objects::join_and_read` has one fetch the other's piece. That needs room.

## Fix

If the join fails, the reader goes piece by piece (`holder/client/read.rs`). It asks a patch where its stretch begins, and which of the blocks weren't written in it, both as of one instant.
It reads the others from the patch, and those at the version where the patch begins. Every read still names a version, and is served or refused as before.

The model's reads check that such a block is the right one. They fail if a patch overlooks a later block that has replaced a write in its stretch (`UnwrittenChecksLaterFloors`).

## Cost

Protocol: a new call, `Unwritten`. Until there is room, each such read first tries the join.

## Tests

`an_object_that_is_in_two_pieces_can_be_read_while_the_drives_are_full` was an expected failure. It now also reads across both pieces, where the patch has overwritten older blocks, and allows 2 s.
The two seeds of `--fill` that had failed like this, of 878, pass.

## Attack

A review read the rule against floors, discarded and folded blocks, salvage, and a patch that changes between the two calls. Each answer is true by itself, and each read names its version, so it found no wrong read.

`full_schedules::pieces` gives ever different hosts room, with writes, trims, snapshots, their deletion and rollbacks, and reads every block of the disk and its snapshots once none has any. 130 seeds passed. Three of its four fail with the fix switched off.
A temporary build read piece by piece whenever any node had a patch, and ran the `--fill` swarm for eight minutes (some 200 seeds) with no failure. Seven seeds of ten that were looked at took that path.

One bad block stopped a whole piece from being read, which is [bug 400](400-damaged-piece-serves-nothing.md).
