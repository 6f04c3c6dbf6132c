# Bug 3240: after a power cut, the status names only one of two hosts that must be removed

Status: open.

Harm: error.

Known issue: If over a tenth of the hosts stay away after a power cut, the status may advise removing only those that were up. A host that was already out is named once that removal is done, so disks wait for a second one. `kelpie member remove` takes both at once.

## How it showed

[A review of the changed tests](../changed-tests-0.4.0.md) found that `one_removal_ends_the_wait_for_a_keeper_and_for_a_node_that_is_out` had grown from 7 hosts to 11, and ran it on 7 again.
One host is out, the power fails, and a keeper is destroyed. 0.3.0 advised `kelpie member remove n1 n2`. Now the status lists both as missing, and advises `kelpie member remove n2`. After that it advises removing n1, and then both writes are read.

## Cause

It wasn't traced. A guess: the advice goes by whom the takeovers wait for, and [the rule of a tenth](../../docs/epochs.md#the-rule-of-a-tenth) now holds them up before they have asked anybody.

With one keeper emptied and a bystander down, of seven hosts, the status advised no removal at all, where 0.3.0 did. It advised `cluster resume` and `cluster confirm-voter`, and `resume --yes` ended the wait. That looks like [bug 3260](3260-no-removal-advised-under-the-rule-of-a-tenth.md), and was not run again after its fix.

## Tests

In `old_sets`, `the_advice_then_names_both_of_them` is expected to fail, after it has followed the advice to its end. `so_it_does_if_the_keeper_is_over_a_tenth_of_the_hosts` shows that one removal of both works.
