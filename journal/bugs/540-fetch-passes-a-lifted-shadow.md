# Bug 540: a fetch that is under way while a host rejoins can bring back an overwritten block

Status: fixed.

## How it showed

The developer of [bug 460](460-two-hosts-vouch-for-a-block.md)'s fix suspected it, and showed it in the store. It hasn't been shown with whole nodes.
A copy had a snapshot's block from 1, and a lost record's block from 10 that had replaced a write at 3. One chunk of a fetch ended between the two. Another copy's evidence then lifted the shadow, and the fetch went on.
The new copy served the block from 1 at version 8, with no error.

## Cause

A chunk named the next entry as the place to go on from. That was enough while entries gave way only to later ones. But since [bug 200](200-rejoin-discards-what-another-host-has.md)'s fix a shadow can leave a part of its stretch to a new entry below it.
The fetch passed that entry by, and got the shadow with its raised floor, so nothing stood for the write at 3. A node that rejoins waits for fetches that it finds under way, but one may begin after it has looked.

## Fix

A fetch goes on from just after the last entry that it was sent (`store/read.rs`). A write that is later than that always has an entry which is too. Moves between a node's drives read copies in the same way.

## Cost

A chunk may load the leaf that the last one ended in.

## Tests

The store's `shadows::a_fetch_that_is_under_way_when_a_shadow_is_lifted_brings_back_no_overwritten_block` failed without the fix.
`semantics::a_thousand_snapshots_each_keep_their_block_until_unpinned` named the old place. It names the new one, and now also checks what comes from there.

## Attack

A tester only read the change to `choose_export`, and found nothing. Each chunk still has at least one entry, so a fetch always advances. Nothing was run.

Another tester emptied all five real nodes in turn under a low limit on recovery, while a disk was overwritten and 200 snapshots were taken and most deleted. The disk and its 40 snapshots then read right with either of two pairs of nodes down.
In three salvages, hosts rejoined one by one while two new nodes fetched at 64 KiB a second. Two read every last write. In the third the disk and a clone read the writes from before those, as if the salvage had ended at a hole in the tail.
In six more salvages, each one that lacked those writes' pointers lacked a later write too. It wasn't shown that a shadow was lifted during a fetch.
