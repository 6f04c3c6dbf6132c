# Bug 90: Two of three hosts that were given up while only cut off can fork the cluster

Status: open.

Known issue: if two of a cluster's three hosts are removed or replaced together while they are only cut off, and both keep running unaware until the third is emptied or rolled back and reaches only them, they bring the old cluster back. Switch such hosts off.

## How it showed

The model of agreement found it while [bug 2](02-removed-voter-forks.md) was being fixed.

## Cause

n0 alone stored the decision that gave up n1 and n2. Once n0 has lost it, those two see just what they would if n0 had been rebooted, or given a new drive, on an ordinary day. If either has been rebooted, the rule for bug 2 stops them.

## What was tried

The one rule that closes it is to wait for an operator whenever *one* of three voters is unproven: a change to one line of `may_be_superseded`. Three hosts would then stay stopped after every
reboot of any of them.

A review tried that line. It is sound, since all three seated incarnations then have to answer, and one of those made the decision. The test below passes with it. But four other tests of membership and seven of the simulator,
the swarm among them, then wait for an operator that they don't have, and those on real processes weren't run. Right data comes before service without an operator, so **the cure should be taken**, together with
those tests, each checking the refusal, the advice and the data. That work is still to do.

## Cost

None so far.

## Tests

`two_former_voters_of_three_that_were_only_cut_off_make_no_epoch_with_one_that_is_lost` is expected to fail. The model assumes the case away as `OneOfTwoGoneIsSwitchedOff`, and finds two epochs with one number without that.
