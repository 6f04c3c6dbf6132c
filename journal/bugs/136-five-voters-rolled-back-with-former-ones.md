# Bug 136: Five voters fork if two are rolled back and three that had left come back without their memory of it

Status: fixed.

[The anchor](../anchor.md) gives a voter whose volume has gone back its epoch and votes again, so it is a real member that has answered. `a_removed_voter_makes_no_epoch_with_two_others_whose_volumes_alone_went_back` and `one_anchor_among_the_three_is_enough` are the tests. With whole hosts it is [bug 3000](3000-hosts-that-go-back-whole.md).

The rest of this page is from before the anchor. Where it says a snapshot of a volume, that now takes the whole host.

## How it showed

In a review of the fix for [bug 2](02-removed-voter-forks.md). n3 and n4 were switched off and removed, n2 later on, and three others joined. Then n0 and n1 were rolled back, the three that had left were started, and the present
members were late. With n2 on an older copy, or on an empty folder, they made a second epoch with a number that had been used. Only two members had lost anything.

## Cause

Three of five store every decision, and the rules count on one of them to remember. But one that has left is no member, so nothing that happens to its folder is among the two losses. And the nodes took a folder that was
restored for one after a power cut, although a copy of a file has another birth time.

## Fix

A folder's `origin` file holds its own birth time, and is made afresh in every epoch (`membership/src/origin.rs`). A node that finds another time is on a copy, until it has stored an epoch that lists its present life.
If three voters are on copies or gone, they wait for `confirm-voter` (`quorum.rs`). The sign never vouches for anything. Inode numbers, device numbers and change times aren't used, since a reboot or a `chown` may change them.

## What is left, and why

Take two histories of n0 to n4, which are the same until the power fails at time T.

- In the first, all five are started again. No folder is lost.
- In the second, the volumes of n0, n1 and n2 are snapshotted at T, and only those three are started. n3 and n4 are removed, later n2, others join, and guests write. Then the power fails, the three volumes go back to their snapshots,
  and n0 to n4 are started while the others are late. Three folders were rolled back: two members' and a former member's.

Every bit on the five drives is the same in both, the file systems' own included. Memory is empty, nobody else answers, and no answer may rest on a clock. So the five do the same in both. Serving is stale in the second, and
S13 and O6 require it in the first. With n2 emptied in both, the first has one loss, and the second has two folders rolled back and one emptied. If only some of the three go back by snapshot, the first history copies the others' files at T, and has two losses at most.
Fewer than three won't do, since three stored the removal. So this is beyond two lost folders, and can't be told.

## What was tried

Both of these were built, and run against membership's quick tests and 49 of the simulator's, on power cuts, old sets and removals. Neither was kept.

- **Five voters wait for `confirm-voter` whenever three are unproven.** Both expected failures then make no second epoch, and that of [bug 127](127-keeper-restored-long-ago.md) reads nothing stale. [Bug 130](130-removed-a-second-time.md) stays, since a removal counts as that word.
  But every cluster of any size then serves nothing after any power cut, against S13 and O6. Six other tests of membership and nine of the simulator fail, among them `a_power_cut_from_which_all_return_needs_no_operator_despite_two_losses`.
- **They wait only if a voter is gone as well.** That closes the case of the empty folder alone. A power cut that costs one drive then needs an operator, so that same test fails, with `two_voters_may_forget_anything` and one more.

Ghosts now also need [most of their time's hosts](../../docs/internals/epochs.md#the-rule-of-a-tenth), so five or fewer can only bring back a cluster that had at most nine. The expected failure has five, and still fails. `rivals::minorities::ghosts_that_are_no_majority_serve_nothing_and_begin_no_era` has ten, and served the old disk before that guard.

## Cost

Availability: if three voters start at once on copies, even fresh ones, the cluster waits for `confirm-voter`. `kelpie up` gives it. Format: one more file. Protocol: a flag in a vote.
Each node makes, syncs and renames a small file in every epoch, in the background.

## Tests

- The model's `five_voters_copied` has two epochs with one number without `ThreeCopiesNeedConfirmation`. It was also safe, in 23 million states, with faults and rounds in any order.
- `a_removed_voter_makes_no_epoch_with_two_others_if_all_are_copies_or_empty` copies files into an empty folder and in place, and restarts and reboots the five. It fails without the fix.
- `two_copies_at_a_time_need_no_operator_and_three_need_one_word`, `a_cluster_whose_folders_were_all_copied_serves_on_the_operators_word` and, with `cp` on a real file system, `up_brings_back_five_whose_folders_were_copied` follow the advice.
- The logs had the same hole: `old_sets::a_removed_keeper_on_a_copy_serves_nothing_stale_beside_two_other_copies` read stale data without the fix. They have [their own rule](127-keeper-restored-long-ago.md).
- The swarm's rollbacks copy files if the host isn't rebooted, and otherwise leave no sign. Neither may need an operator.
- `a_removed_voter_on_an_older_copy_makes_no_epoch_with_two_that_are_lost` and `an_empty_folder_under_a_removed_voters_name_makes_no_epoch_with_two_that_are_lost` use snapshots, and are expected to fail.

## Attack

A review read `origin.rs`, and ran nothing against it. A crash while the file is renewed leaves the old one or the new, each with its own time, and a full drive leaves the old one or none. So neither gives a false sign.
A backup of the present epoch that is copied back in place gives no sign.

The swarm had begun to copy files in some of its rollbacks with a reboot, so that fewer left no sign. They are as many as before again.
