# Bug 90: Two of three hosts that were given up while only cut off can fork the cluster

Status: fixed.

## How it showed

The model of agreement found it while [bug 2](02-removed-voter-forks.md) was being fixed. Two of three hosts were removed or replaced together while they were only cut off, and ran on unaware. When the third was
emptied or rolled back and reached only them, they brought the old cluster back.

## Cause

n0 alone stored the decision that gave up n1 and n2. Once n0 has lost it, those two see just what they would if n0 had been rebooted, or given a new drive, on an ordinary day. The rule for bug 2 stopped them only if one of them had been rebooted too.

## Fix

Three voters wait for an operator whenever even *one* of them isn't in its seated incarnation (`may_be_superseded`). Without that word all three seated incarnations have to answer, and one of those made the decision.
A weak takeover of a log goes by the same function.

Nothing narrower is safe. n1 and n2 see n0 fall silent and come back in a new incarnation, and n0 may have decided anything meanwhile. A farewell from n0 as it shuts down wouldn't help, since it may start, decide and be rolled back
after that. Four voters don't have the hole, since two store every decision, and the model agrees. A log's keepers did: [bug 150](150-small-set-of-keepers-forks.md).

## Cost

Three hosts, whose disks stop anyway while one is down, now stay stopped after any one is rebooted, emptied, restored or replaced, until an operator runs `kelpie cluster confirm-voter`. That widens
[bug 135](135-power-cut-needs-an-operator.md). A process that is restarted without a reboot needs no operator, and four or five voters are as before.

## Tests

`two_former_voters_of_three_that_were_only_cut_off_make_no_epoch_with_one_that_is_lost` is the original case, and failed without the fix. In the simulator,
`two_removed_hosts_of_three_that_run_on_serve_nothing_with_the_third_rolled_back` has a VM on one of the two. The model no longer assumes that such hosts are switched off, and finds two epochs with one number without the rule `OneOfThreeNeedsConfirmation`.

Tests that reboot or empty one host of three now check that the voters refuse other commands and that `status` gives the advice, follow it, and go on as before. The swarm's and the audit's operators
confirm only if `status` asks, fewer than three voters are above doubt, and the nodes that it lists are the present members.

## Attack

A review read the quorum rule and every test that now confirms voters, and found nothing. One of those read no data afterwards, and now does.
A `member remove` of the other two, at one voter that went back to a snapshot, counts as the operator's word and may need no `--yes`, as in [bug 130](130-removed-a-second-time.md). That wasn't run.
