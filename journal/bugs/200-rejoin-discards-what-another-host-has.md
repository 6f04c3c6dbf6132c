# Bug 200: a host that rejoins writes off a block that the next one has intact

Status: fixed.

## How it showed

In a review of [bug 145](145-rejoin-drops-a-copy-before-it-is-used.md)'s fix. The survivors had a patch. On two of the three hosts that were given up, a lost record had overwritten one of the older blocks, and the third had missed that.
If the two rejoined first, the block was an error for good, although the third brought it back.

## Cause

The first to rejoin filled the hole, with a *discarded* block for the write that it no longer had. That counts as neither a hole nor damage, so the third dropped its copy. Nor could its block have been merged, since *discarded* beats *data*.

## Fix

The stand-in stays *discarded*, so no merge can get past it: making it *damaged* was tried first, and let an older write in ([bug 251](251-rejoin-brings-back-an-overwritten-block.md)).

Instead a node that rejoins tells the others what its copy **serves**: for each block, the versions from its position *p* to some *u* at which a read would get it. That ends with the copy's coverage, the next block's floor or the salvage's mark, whichever is first.
A discarded block or a lost record's block that reaches into that stretch gives the stretch up, and *p* is listed as damaged (`store/shadows.rs`). It is then mended from the node that rejoins, which keeps its copy until that is seen to have happened.

Nodes that rejoin together take turns at each object, and look again after they have lifted anything, once no fetch of it is under way. Each audits its copies first, so that it doesn't bring back garbage.

### What a read may return

A read at version *v* of such a block gives an error, or the last write to it at or before *v*, and nothing else:

- The only new way for bytes to get in is `Store::export_as_of`, which gives for a position what the sender's own copy serves at that version, by the rule of every read. It is asked only for positions up to the mark, where there is one history.
- Lifting takes from a shadow only (*p*, *u*], in which the sender covers every position and has no write to the block. The rest stays shadowed: what comes after *u* by the shadow, and what comes before *p* by the damaged block, which takes the shadow's floor.
  In bug 251's case the sender's coverage ends before the 5, so the disk's version is after *u*, and the read still fails.
- Lifting adds no coverage, and drops no entry that has bytes. So nothing that could be read is replaced.

The block comes back if some one host could have served that read. It may also take one host's block and another's patch to show that nothing followed it ([bug 460](460-two-hosts-vouch-for-a-block.md)).

## Cost

Protocol: a new call, `LiftShadows`. A node that rejoins answers fetches for the copies that it has kept. Speed: one more call for each copy and holder, and an audit of each salvaged disk.
Availability: a rejoin also waits while another node fetches or screens the same object, and for room for the blocks that it brings back.

## Tests

In `salvage::rejoining`, `a_block_that_only_one_of_the_hosts_that_rejoin_has_intact_returns_in_whatever_order_they_come` failed without the fix, and `..._returns_if_that_one_comes_first` is its control.
The store's `a_copy_whose_shadows_are_lifted_loses_no_block_and_serves_no_wrong_one` compares every read of 600 random pairs of copies with their history.
[Bug 201](201-rejoin-keeps-a-lost-records-block.md) is the same with no surviving copy.

## Attack

A review ran about 560 wider random schedules than `salvage::random_schedules`: with rollbacks, clones, patches, snapshots and deletions on both sides of the loss, any of the hosts put back to an old backup, and in a third of them a second salvage among the rejoins.
No read mixed two moments, no block that had been read changed or was lost, and every rejoin ended. Those schedules weren't kept. The original scripts of bugs 18 and 64 don't show their bugs.

Large writes that were answered but not yet read could fail on a disk that had lost its inode, which is [bug 392](392-staged-write-needs-the-inode.md).
It found one more kind of shadow ([bug 391](391-lost-deletion-shadows-a-snapshot.md)), and that a clone of a lost snapshot still depends on the hosts' order ([bug 390](390-rejoin-drops-a-clones-blocks.md)).

`random_schedules` lets `confirm-voter` be repeated once. That is only after an unknown outcome that advanced the epoch, and while `status` still asks for it, and the advice must then have worked. So it was left as it is.
