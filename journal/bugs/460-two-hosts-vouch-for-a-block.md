# Bug 460: a block that two hosts vouch for stays an error if they rejoin in the wrong order

Status: fixed.

## How it showed

A developer tested a lead from the fix for [bug 200](200-rejoin-discards-what-another-host-has.md), in the simulator. One host had a block's write and missed a later write to another block. A second had only that later write, as a patch.
The third had both, and a lost record's block over the first. Together the first two show what the disk has. The block came back in the three orders in which the patch rejoins before the third host, and stayed an error in the other three.
No read was wrong. It takes three hosts given up, and two of their copies behind.

## Cause

A node that rejoined offered evidence only of the blocks that it had (`Store::evidence`). A patch shows that a block was *not* written in its stretch, but that wasn't passed on.
So if the stretch was already covered, by a lost record's block or by a stand-in, the patch was dropped and the shadow stayed.

## Fix

Evidence also names, for each block, the start of each patch up to where an entry may have replaced a write, and never beyond the salvage's mark. An entry that reaches across that stretch gives it up by raising its floor.
If its floor was below the stretch, a discarded block stands in for that part, until a host brings the write ([bug 200](200-rejoin-discards-what-another-host-has.md)). An audit leaves it there, since [bug 390](390-rejoin-drops-a-clones-blocks.md)'s fix. The block now comes back in all six orders.

That left a stand-in whose own position is in the patch. A node that rejoins leaves one at the end of a hole, below the survivors' patch. Three things were needed for it:

- It stands in for nothing there, so it is taken out. A map's edits couldn't do that, and now one whose span is empty does (`store/entry.rs`).
- A pass no longer compacts edits if that would bring back from a leaf what they had taken out (`store/upkeep.rs`). A raised floor could do so already.
- A pin sees through discarded blocks. Otherwise an audit between two rejoins freed the block that one host had just brought back, because the stand-in came after it.

This adds no bytes and no coverage, and drops no entry that has bytes. Every write that an entry stood for still has one that does, so a read gives an error or the last write, as before.

## What was tried

A *damaged* block in place of the discarded one was built too. It brought the block back as well, but left damage that no sender could mend, and the store's test of bug 200 failed. It was undone.

## Cost

Protocol: `LiftShadows` has a second list. A node that rejoins with a patch makes at least one more call for each holder of the object, and may leave an entry with no page for each block, until an audit.
Format: a new kind of edit, within the folder format that had been raised already. A block below a stand-in is kept for as long as an inode needs that index.

## Tests

In `salvage::two_witnesses`, `a_block_that_two_hosts_vouch_for_returns_if_the_patch_comes_last` and `..._if_the_patch_comes_between_the_lost_record_and_the_block` have the three orders that failed. `..._if_the_patch_comes_before_the_lost_record` is their control.
In the store's `shadows`, `a_copy_that_several_others_vouch_for_serves_no_wrong_block_and_passes_none_on` compares every read of 600 copies with their history, after each of three random senders and after a fetch.
`what_a_patch_has_shown_outlasts_an_audit` puts an audit between two senders.

For the stand-in, `..._returns_from_below_a_survivors_patch` has whole nodes, and `a_stand_in_within_a_patch_gives_way`, `an_audit_spares_the_block_below_a_stand_in` and `compacting_edits_brings_nothing_back_from_a_leaf` have one of the three parts each.
`whatever_several_copies_vouch_for_together_is_served_in_the_end_and_nothing_wrong` checks, for 600 random copies with stand-ins, that every read which three senders vouch for between them succeeds. All five fail without the fix.

## Attack

A tester ran the case with a survivor's patch on real processes. The block stayed an error with the programs from before the fix, in the one order that was tried with them. With the fix it came back in all three orders, and `check` passed after a restart of every node.

For Retain, one run had 437 random steps: writes, trims, 80 snapshots, deletions, rollbacks, clones and kills. Every read was right, and once the snapshots were deleted the space in use fell to three times the live data.
The removal edit and the guard on compaction were read, and nothing was found. No run forced a removal into a leaf. The changed tests are as strict. The two models' Retain changed along with the rule, so they don't check the rule itself.

With and without the fix, one of that tester's scripts read a disk's earlier writes after a salvage. That was run again, with the whole disk compared against its history. In one run of three the disk was exactly as after 99 of its 116 writes, and in the others as after all.
`accept-loss` had listed it under the latest writes, so these are the ones that it gives up. The script had counted on the spared keepers to have every record before one that they had answered, but [keepers have holes](../../docs/internals/log.md), and a salvage stops at the first.
