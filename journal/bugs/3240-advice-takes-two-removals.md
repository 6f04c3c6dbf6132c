# Bug 3240: after a power cut, the status names only one of two hosts that must be removed

Status: fixed.

## How it showed

[A review of the changed tests](../changed-tests-0.4.0.md) found that `one_removal_ends_the_wait_for_a_keeper_and_for_a_node_that_is_out` had grown from 7 hosts to 11, and ran it on 7 again.
One host is out, the power fails, and a keeper is destroyed. 0.3.0 advised `kelpie member remove n1 n2`. Now the status lists both as missing, and advises `kelpie member remove n2`. After that it advises removing n1, and then both writes are read.

## Cause

The voters wait for hosts by [the rule of a tenth](../../docs/internals/epochs.md#the-rule-of-a-tenth), and answer no takeover, so no keeper can say whom its logs wait for. The advice then named only the missing voters or, by [bug 3260](3260-no-removal-advised-under-the-rule-of-a-tenth.md)'s fix, the hosts that aren't `out`. But once a keeper is removed, its logs wait for every member.

With one keeper emptied and a bystander down, of seven hosts, the status advised no removal at all, where 0.3.0 did. It advised `cluster resume` and `cluster confirm-voter`, and `resume --yes` ended the wait. That looks like [bug 3260](3260-no-removal-advised-under-the-rule-of-a-tenth.md), and was not run again after its fix.

## Fix

While voters wait for one or two hosts, the advice names every host that is missing. The first try changed only bug 3260's advice, and the test still failed, since its keeper is a voter. It may name one that is `out` needlessly, if the other kept no log, but such a host should be removed anyway.

## Tests

In `old_sets`, `the_advice_then_names_both_of_them` was the expected failure.
