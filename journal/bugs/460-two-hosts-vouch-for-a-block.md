# Bug 460: a block that two hosts vouch for stays an error if they rejoin in the wrong order

Status: open.

Known issue: if three hosts were given up, and each of their copies of an object either lacks a write or has one that `accept-loss` gave up, a block that one has intact may stay an error after all have rejoined, depending on their order. Overwrite the range that `kelpie check` names.

## How it showed

A developer tested a lead from the fix for [bug 200](200-rejoin-discards-what-another-host-has.md), in the simulator. One host had a block's write and missed a later write to another block. A second had only that later write, as a patch.
The third had both, and a lost record's block over the first. Together the first two show what the disk has. The block came back in the three orders in which the patch rejoins before the third host, and stayed an error in the other three.
No read was wrong. It takes three hosts given up, and two of their copies behind.

## Cause

A node that rejoins offers evidence only of the blocks that it has (`Store::evidence`). A patch shows that a block was *not* written in its stretch, but that isn't passed on.
So if the stretch is already covered, by a lost record's block or by a stand-in, the patch is dropped and the shadow stays.

## What was tried

Nothing was built. Evidence could also name the stretches in which a copy has no write to a block. A lost record's block could give such a stretch up by raising its floor, over a discarded block for what came before.
That wouldn't do for a stand-in, which can't be taken out of a map: the receiver would have to store the older block's bytes again at the stand-in's position.

## Cost

None.

## Tests

`salvage::two_witnesses::a_block_that_two_hosts_vouch_for_returns_if_the_lost_record_comes_before_the_patch` is expected to fail. `..._if_the_patch_comes_before_the_lost_record` is its control.
