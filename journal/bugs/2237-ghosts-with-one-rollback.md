# Bug 2237: one rollback, two sleepers and two new drives bring an old cluster back

Status: open.

Harm: data.

Known issue: If a cluster once had under ten hosts, and its five voters of that time start before any other, two after long being off, two on new drives and one on a snapshot of its volume, disks read as of the snapshot until three newer hosts answer. Remove hosts that stay `out`, and give new ones new names.

## How it showed

In an outside test of restarts, 2 runs of 2. Five hosts grew to eight. Two of the five were switched off, and two more lost their drives, with health `ok` after each step. After a power cut the five started first, with no command. It is [bug 136](136-five-voters-rolled-back-with-former-ones.md) with only one folder lost since the last `ok`.

## Cause

Three unproven voters and two empty folders are a quorum, since they are within two losses if both drives were lost just now. Here they were lost long before, and with them went two of the three records of the next epoch.

## What was tried

Having the voters wait for `confirm-voter` whenever two are gone was built. The test below then reads nothing stale.

But the five have the same bits as five hosts of which a power cut has cost two drives, and S13 promises that those need no operator. No rule can keep both. That one isn't in the product: it would stop every disk after a fault that Kelpie exists to bear, and the fault tests that require otherwise would have to be loosened.

## Tests

`rivals::margins::two_voters_that_slept_and_two_on_new_drives_do_not_go_on_with_one_rollback` is expected to fail.
