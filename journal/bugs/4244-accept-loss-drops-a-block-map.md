# Bug 4244: `accept-loss` throws away the last copy of a block map

Status: fixed.

## How it showed

In an outside test of members and losses, by a model. Three hosts of six were destroyed. Every guest could still read, since its gateway had its inode's pages. After `accept-loss`, 6 of 41 disks gave errors for blocks whose data had a copy, and could only be deleted.

## Cause

The fix of [bug 2603](2603-last-copy-in-a-cache.md) empties the caches, and nothing stored their pages first. That page had named the risk.

## Fix

Before any salvage, every node looks for the cached roots, directories, pages and lists of snapshots that no home has, and stores them again. After 15 s it empties its caches whatever is left, and logs how many pages of which disks those were.

- **Any node may store a page.** An id has its branch, and only ever stands for one page's bytes, so this replaces nothing and mixes no histories.
- **Pages that a checkpoint has given up are left out,** if that can be told within a second. The design was to store only what the kept history names. But which history a stranded log keeps is decided by the salvage, which may need those very pages. So a page in doubt is stored, and an audit frees it if it is garbage.
- **One copy is enough to go on,** since fewer than three hosts may be left. Recovery makes the others.

It is a new call, which an older node rejects. A node also does the same when it is asked to salvage, in case the caller is older.

## What failed

An outside test of this fix, by a model, cut a gateway off from one survivor during `accept-loss`. Ten roots then stayed on two hosts under health `ok`: the homes had compared their copies before the pages came, and nothing told them to again. Now each node has the partitions of the pages that it looked for compared. No test in the project repeats that.

## Cost

Up to 15 s more for `accept-loss`, if pages can't be stored. A gateway that has restarted since the loss has no cache, so the runbook says to leave the nodes running. Cached *blocks* are still given up.

## Tests

`salvage::last_copy::an_inode_page_whose_last_copy_is_in_a_cache_outlives_accept_loss` failed before the fix. `a_cached_page_that_cannot_be_stored_again_holds_up_no_salvage_and_is_not_read_afterwards` guards the deadline.
