# Bug 130: after two rollbacks, removing a long-gone node a second time brings the old cluster back

Status: fixed.

[The anchor](../anchor.md) has the restored voters remember the removal, and the hosts that joined. Where it is no evidence, the removal takes `--yes`. `two_old_volumes_remember_that_a_node_was_removed_long_ago` and `beside_two_such_voters_a_removal_after_a_power_cut_is_not_harmless` are the tests. With whole hosts it is [bug 3000](3000-hosts-that-go-back-whole.md).

The rest of this page is from before the anchor. Where it says a snapshot of a volume, that now takes the whole host.

## How it showed

In a review of the fix of bug 1. Five nodes became eight. Two of the five slept from then on, and a third died and was removed. After a power cut the other two were restored, and the sleepers switched on, while the three newcomers were late.
The disk waited, rightly. But `status` advised removing the third node, the removal was accepted as harmless, and a saved write read as zeros.

## Cause

The four have an epoch that lacks every node which knows better. They took their folders for those of a power cut, on the day of the backups, from which one host never returned.

## Fix

A node can tell that it is [on a copy of its folder](136-five-voters-rolled-back-with-former-ones.md). If such voters make three with those that are absent or to be removed, the removal isn't harmless (`node/src/stakes/mod.rs`).
Without `--yes` it changes nothing, names those voters, and says that every disk may go back to the time of their copies. `--yes` goes on, since the copies may be fresh, and only the operator knows.

## What is left, and why

Take two histories of n0 to n4, which are the same until the power fails at time T. In the first, n2 never returns, the other four are started, and the operator removes n2. That is one loss. In the second, the volumes of n0 and n1 are snapshotted at T,
and n3 and n4 stay off. Others join, n2 dies and is removed, health is `ok`, and guests write. Then the power fails, the two volumes go back, the same four are started while the others are late, and the operator removes n2.
Two folders were rolled back, and a third was destroyed and made up for long before.

The four have the same bits in both, and get the same command, so they do the same. C8 requires the first to go through without `--yes`, and the second is then stale. If one of the two goes back by copying files, the first history copies it at T, and has two losses.
Three or four voters fare the same when two are rolled back by snapshots and the rest are removed. One that is left alone is [bug 282](282-last-voter-removes-the-others.md).
The only difference is what the operator knows: that `status` lists a node which was removed, and lacks some that joined. The advice asks for that check, which is a warning and no fix.

## What was tried

Requiring `--yes` for any removal while the voters wait was built. The expected failure's removal is then refused. But so is every removal of a dead voter after a plain power cut, against C8, and nine other tests of the simulator fail.
An operator who has to add `--yes` each time is told nothing by it, so it wasn't kept. Making five voters [wait after every power cut](136-five-voters-rolled-back-with-former-ones.md#what-was-tried) doesn't close this.

[Waiting for most of the hosts](../../docs/internals/epochs.md#the-rule-of-a-tenth) was built too, and kept. It doesn't help here, since the four are most of five. Among ten hosts the removal needs `--yes`, as it did before (`rivals::minorities`).

## Cost

A removal takes `--yes` if it makes three with voters that are on copies, even fresh ones. The stakes have one more field, `restored`.

## Tests

In the simulator's `old_sets`, `giving_up_a_voter_beside_two_that_are_on_copies_is_not_harmless` fails without the fix. `a_voter_that_is_gone_can_be_removed_beside_copies_that_are_up_to_date` follows the advice, and needs no `--yes` beside one copy.
`a_node_that_was_removed_long_ago_is_not_given_up_again_on_an_old_epoch` uses snapshots, and is expected to fail. In its control, `keepers_whose_epoch_lacks_the_nodes_that_have_the_log_wait_for_them`, the newcomers start instead, and both writes are there.

## Attack

A review read the rule, and found no way round it on copies. Removing a sole voter had a like hole after one rollback: [bug 240](240-sole-voter-removed-by-a-stale-survivor.md).
