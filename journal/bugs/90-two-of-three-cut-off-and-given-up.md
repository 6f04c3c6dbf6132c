# Bug 90: Two of three hosts that were given up while only cut off can fork the cluster

Status: open.

Known issue: if two of a cluster's three hosts are removed or replaced together while they are only cut off, and both keep running unaware until the third is emptied or rolled back and reaches only them, they bring the old cluster back. Switch such hosts off.

## How it showed

The model of agreement found it while [bug 2](02-removed-voter-forks.md) was being fixed.

## Cause

n0 alone stored the decision that gave up n1 and n2. Once n0 has lost it, those two see just what they would if n0 had been rebooted, or given a new drive, on an ordinary day. If either has been rebooted, the rule for bug 2 stops them.

## What was tried

Only the analysis. The one rule that closes it is to wait for an operator whenever *one* of three voters is unproven: a change to one line of `may_be_superseded`. Three hosts would then stay stopped after every
reboot of any of them, and that has not been chosen yet.

## Cost

None so far.

## Tests

`two_former_voters_of_three_that_were_only_cut_off_make_no_epoch_with_one_that_is_lost` is expected to fail. The model assumes the case away as `OneOfTwoGoneIsSwitchedOff`, and finds two epochs with one number without that.
