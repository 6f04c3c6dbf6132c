# Bug 2237: one rollback, two sleepers and two new drives bring an old cluster back

Status: fixed.

## How it showed

In an outside test of restarts, 2 runs of 2. Five hosts grew to eight. Two of the five were switched off, and two more lost their drives, with health `ok` after each step. After a power cut the five started first, with no command. It is [bug 136](136-five-voters-rolled-back-with-former-ones.md) with only one folder lost since the last `ok`.

## Cause

Three unproven voters and two empty folders were a quorum, since they are within two losses if both drives were lost just now. Here they were lost long before, and with them went two of the three records of the next epoch.

## Fix

With two voters gone and fewer than three seated, the voters wait for `confirm-voter`. Its question is whether `status` lists every host that has joined, and here it doesn't.

The five have the same bits as five hosts of which a power cut has cost two drives, and S13 promises that those need no operator. No rule can keep both, and right data comes first. [Bug 135](135-power-cut-needs-an-operator.md) lists the wait.

The fix was first built and left out, since it stops every disk after a fault that Kelpie exists to bear. Two things decided it. One lost folder must never cost a saved write unasked. And two new drives mean that an operator is at hand.

Waiting only until a fourth host with a folder has answered was only thought through. It would spare clusters of six and more, but three hosts that slept would still be enough.

## Tests

`rivals::margins::two_voters_that_slept_and_two_on_new_drives_do_not_go_on_with_one_rollback` was an expected failure. The model's `five_voters_two_on_new_drives` forks without `TwoGoneNeedConfirmation`.
Tests that empty two voters beside a reboot now give the word. The swarm and the audit give it only in that case.
