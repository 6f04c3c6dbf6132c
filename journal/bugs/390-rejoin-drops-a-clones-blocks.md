# Bug 390: hosts that rejoin drop the last copies of a clone whose snapshot was lost

Status: open.

Known issue: a clone of a snapshot that `accept-loss` gave up may stay unreadable after its hosts have rejoined, if one of them was behind the others and is screened first. Bring back the most up-to-date host first, and wait for it, before any that had been down or was restored from a backup.

## How it showed

In a review of [bug 201](201-rejoin-keeps-a-lost-records-block.md)'s fix, in the simulator. The lost records had written a block and taken a snapshot, and a clone of that survived. All three holders were given up, and one had missed those records.
If that one rejoined first, the clone's blocks were errors for good. If it came last, they were all read.

## Cause

A node that rejoins sends only what the others lack up to the salvage's mark, and then drops its copy. The clone names the object at a later version.

By reading, hosts that came in turn have always done that. Since bug 201's fix those that rejoin together take turns too, so it can happen to them. It didn't in the two seeds that were tried.

## What was tried

A salvage stores nothing at the lost positions, so they can be sent as one more hole. That made the clone whole in every order, and no read was wrong.
But bug 200's `..._returns_in_whatever_order_they_come` then failed. By reading, an audit folds the discarded stand-in into the lost record's block, which then shadows the survivors' patch as well, and no later host can vouch for that stretch.

Sending them only if the audit has left a lost record's block failed in the same way, for a reason that wasn't traced. Both were undone. It remains to send them only for a disk whose checkpoint has `Salvaged::holds`, since no audit touches its old objects.

## Tests

In `salvage::returning_blocks`, `a_clone_of_a_lost_snapshot_is_whole_in_whatever_order_its_hosts_rejoin` is an expected failure. `..._if_hosts_that_have_its_blocks_rejoin_first` is its control.
