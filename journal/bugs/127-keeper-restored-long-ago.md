# Bug 127: a keeper that was restored long ago, and left switched off, helps two rollbacks bring an old log back

Status: fixed.

[The anchor](../anchor.md) gives each restored host its epoch again, and has its keeper count as lost. `keepers_that_were_once_the_voters_do_not_serve_it_from_old_volumes` is the test. With whole hosts it is [bug 3000](3000-hosts-that-go-back-whole.md).

The rest of this page is from before the anchor. Where it says a snapshot of a volume, that now takes the whole host.

## How it showed

In a review of the fix of bug 1. Two of five keepers slept through a move. A third was restored, left off, and went `out`, and health returned to `ok`. Later the last two were restored, and all five
started while the log's three other keepers were paused. A saved write read as zeros. Only two folders were lost between two reports of `ok`.

## Cause

No seat was lost, so the takeover heard only the seats and the homes, which were those five again. The rule took one of the three that stored the move to be intact. But `ok` says nothing of a node that is `out`.

## Fix

The epoch's losses list each node that returns after the list had been emptied without it, until it is emptied again (`Losses::returned`). A roster notes the epoch in which its set was chosen. One that seated a node before
such an absence is known to be old, as in [bug 128](128-old-roster-after-removal.md). The takeover asks every member for a newer one, and goes on from no other.

The list was emptied a few seconds after health was ok, so a node that returned within those wasn't noted, and a saved write read as zeros. Now health isn't ok while a node that is `out` is on the list (`status/problems.rs`).

All that needs a recent epoch, and five keepers that start alone have only that of their backups. So a weak takeover waits while three seats of a set are lost or [on copies of their folders](136-five-voters-rolled-back-with-former-ones.md)
(`log/src/answers.rs`). An epoch that lists their starts ends the wait, since it is newer than the copies, once [every member has been heard](241-three-copies-beside-sound-voters.md).

Snapshots leave no sign. So while the epoch doesn't list the incarnations of three of a set, a weak takeover must hear three of its voters (`Answers::further_witnesses`). One that knows a later epoch stops it.

## What is left, and why

The cases in which three voters of that time are among the hosts that know nothing newer. Take two histories of a log's five keepers, which are the voters too, and are the same until the power fails at time T. In the first, the five are started before anybody else, and no folder is lost. In the second, three of their volumes are snapshotted at T, the other two stay off,
and the log moves. One of the three is rolled back and left off, health returns to `ok`, and guests write. Then the power fails, the other two are rolled back, and the five are started before anybody else. Three folders were rolled back, two of them since health was last `ok`.

The five have the same bits in both, and hear nobody else, so they do the same. They can only wait in both, for some other node. But the first history may have no other member, or the second may have shrunk and grown, and any one member may be gone for good.
Then that is a wait for an operator after a plain power cut. If only some of the three go back by snapshot, the first history copies the others' files at T, and has two losses at most.

## What was tried

A weak takeover that hears every member while the epoch doesn't list a keeper's incarnation was built. The expected failure then reads nothing stale, and the other tests of power cuts, old sets and removals that were run still pass.
It wasn't kept, since by that rule one voter that never returns from a power cut stops every disk until it is removed, and not only those whose logs it kept. Nor does it help if the five were once the whole cluster.
[Waiting for an operator after every power cut](136-five-voters-rolled-back-with-former-ones.md#what-was-tried) closes it too.

The first fix had a takeover hear every member after any return from `out`. Swarm seed 75 then waited for an operator after a plain power cut.

Ghosts now also need [most of their time's hosts](../../docs/internals/epochs.md#the-rule-of-a-tenth), so five or fewer can only bring back a cluster that had at most nine. The expected failure has five, and still fails. `rivals::minorities::ghosts_that_are_no_majority_serve_nothing_and_begin_no_era` has ten, and served the old disk before that guard.

## Cost

One more field in the epoch, in a roster and in a keeper's answer, and one more epoch after a node returns from a long absence. After a node has gone `out`, health is `ok` about two seconds later than it was.
A log with three keepers on copies waits for the voters. After a power cut a disk waits for any three voters as well as its keepers, and until the next epoch each takeover asks all five.

## Tests

In the simulator's `old_sets`, each of these gave a wrong answer without its part of the fix: `a_saved_write_survives_two_rollbacks_and_the_return_of_a_keeper_that_was_restored_long_ago`,
`a_keeper_that_returns_just_as_health_is_ok_without_it_brings_no_old_roster_back` and `three_keepers_on_copies_wait_for_an_epoch_that_is_newer_than_those`.
`keepers_that_hear_of_no_later_epoch_do_not_serve_a_log_that_has_left_them` uses snapshots, and read stale data until the voters were heard. `after_a_power_cut_a_disk_needs_its_keepers_and_any_three_voters` shows that
two may stay away. `keepers_that_were_once_the_voters_do_not_serve_a_log_that_has_left_them` is expected to fail.
The model's `pointers_three_return` goes on from an old set without `AbsenteeHearsAll`, and is safe with it. It gives every taker the newest epoch, and has no copies, so it doesn't cover the hearing of voters.

## Attack

A review built the hearing of three voters, which had been left untried, and ran three copies beside sound voters, which is [bug 241](241-three-copies-beside-sound-voters.md).
