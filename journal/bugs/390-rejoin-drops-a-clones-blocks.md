# Bug 390: hosts that rejoin drop the last copies of a clone whose snapshot was lost

Status: fixed.

## How it showed

In a review of [bug 201](201-rejoin-keeps-a-lost-records-block.md)'s fix, in the simulator. The lost records had written a block and taken a snapshot, and a clone of that survived. All three holders were given up, and one had missed those records.
If that one rejoined first, the clone's blocks were errors for good. If it came last, they were all read.

## Cause

A node that rejoins sent only what the others lacked up to the salvage's mark, and then dropped its copy. The clone names the object at a later version.

By reading, hosts that came in turn have always done that. Since bug 201's fix those that rejoin together take turns too, so it can happen to them. It didn't in the two seeds that were tried.

## Fix

A node that rejoins hands over all that it covers and the others don't, the lost positions too. A salvage stores nothing at those, and only committed writes reach a holder, so they have one history.
As in any hole, each block's floor is raised to the hole's start, so it replaces nothing that the others have.

That alone had been tried, and made bug 200's `..._returns_in_whatever_order_they_come` fail. By reading, an audit folded the discarded stand-in into the lost record's block, which then shadowed the survivors' patch as well, and no later host could vouch for that stretch.
So Retain no longer folds a discarded block that one of its pins sees, in the store and in the model. With that, both tests pass.

Sending the lost positions only for a disk whose checkpoint has `Salvaged::holds` was rejected without being built: there is no such checkpoint while the salvage waits for a part of the inode, which the same hosts may have.

By reading, the Retain for a deleted snapshot has only its child's pin, and may still fold a stand-in that only a later inode needs. If that falls between two rejoins, the block stays an error. It hasn't been shown.

## Cost

A rejoin also sends the lost records' blocks that its audit hasn't freed, and waits for room for them. A stand-in stays in the map for as long as an inode needs its block.

## Tests

In `salvage::returning_blocks`, `a_clone_of_a_lost_snapshot_is_whole_in_whatever_order_its_hosts_rejoin` is the original case, and failed without the fix. `..._if_hosts_that_have_its_blocks_rejoin_first` is its control.

## Attack

A tester ran the original case once on seven real hosts. The snapshot was lost, `check` named the clones' blocks as lost, and the host that had missed the records rejoined first. Two clones then read right.
A third never opened, and `status` named it as harmed. It had been made while two hosts were down, and `accept-loss` had listed its log, which was probably only on the three. That wasn't traced.

By reading, the store's test model follows the new Retain and still compares exactly, and the original test has lost only its expected failure.
