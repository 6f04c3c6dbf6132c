# Bug 2: A removed voter's old folder and two lost nodes fork the cluster

Status: fixed.

[The anchor](../anchor.md) ended the last case, which was bug 136's. `a_removed_voter_makes_no_epoch_with_two_others_whose_volumes_alone_went_back` and `one_anchor_among_the_three_is_enough` are the tests. With whole hosts it is [bug 3000](3000-hosts-that-go-back-whole.md).

The rest of this page is from before the anchor. Where it says a snapshot of a volume, that now takes the whole host.

## How it showed

Of three hosts, n2 died and was removed, and two more joined. After a power cut n0 and n1 came back empty, the old n2 booted, and the other two were late. n2 admitted the empty nodes. Every disk read as on the day
that n2 died, with health `ok`, and in the end saved writes were gone for good.

## Cause

"Every voter, except two that are gone" was a quorum because one who isn't lost has every decision. But a voter has no part in its own removal or replacement, and it stops being a loss once the cluster has healed. Among three or
four voters, the two that stored that decision can then both be lost. The model never let a departed voter go on voting after the repair, so it didn't see this.

The logs had the same hole, and need no epoch to fall into it: two rolled-back hosts and the removed one were enough for a weak takeover.

## Fix

With fewer than five voters, of which two or more are not in their seated incarnations, there is no quorum without an operator's word (`may_be_superseded`, in `membership/src/quorum.rs`). A weak takeover waits
in the same case, until the epoch lists the new incarnations (`log/src/answers.rs`). The word is `kelpie cluster confirm-voter`, or a command that gives up one of the voters. `status` says what to check first.

Nothing weaker will do: with two rolled back, the three hosts have the very bytes that a plain power cut would have left them ([the argument](../../docs/internals/epochs.md#three-or-four-voters)).
What this left within two losses is [bug 90](90-two-of-three-cut-off-and-given-up.md) and [bug 136](136-five-voters-rolled-back-with-former-ones.md).

## Cost

Availability: a cluster with three or four voters serves nothing after a power cut, or after two folders are emptied or rolled back at once, until an operator gives one command ([bug 135](135-power-cut-needs-an-operator.md)). Five voters wait only if three are evidently copies or gone.
Protocol: `ConfirmVoters` names several incarnations, and a keeper's answer says whether the epoch lists it. A newcomer that has waited asks all the voters at once.

## Tests

- The model's `FewVotersNeedConfirmation`: without it, `three_voters_two_retired` and `four_voters_emptied_two_retired` find two epochs with one number.
- `a_former_voter_of_three_makes_no_epoch_with_two_that_are_lost`, `two_former_voters_of_four_...` and `two_former_voters_of_three_that_were_switched_off_...`: removed or replaced, switched off or only cut off,
  beside emptied and rolled-back nodes. `a_removed_host_beside_two_that_were_rolled_back_serves_nothing_stale` is for the logs. Each fails without the fix.
- `three_or_four_hosts_come_back_from_a_power_cut_on_the_operators_word` and `two_emptied_voters_of_three_or_four_are_admitted_on_the_operators_word` follow the advice, and check the data.

In the original case the three now wait, and the removed node stops when the late ones are back. The real cluster has four voters, so it asks for `confirm-voter`, and after that every write is there.

## Attack

A review ran five voters of which three were replaced one by one, and whose last folders start beside two that are emptied or rolled back. They make no epoch
(`three_that_were_replaced_one_by_one_make_no_epoch_with_two_that_are_lost`). With one of the three on an older copy or an empty folder they did, which is bug 136. Now they do only if some folder goes back without a sign. It also found that `kelpie up` no longer brought
three or four nodes back after a reboot, and mended that (bug 135).
