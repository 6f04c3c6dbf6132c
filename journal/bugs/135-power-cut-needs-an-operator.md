# Bug 135: With three or four voters, a power cut needs an operator, and with three so does any reboot

Status: open.

Harm: stop.

Known issue: **Power cuts.** With only three or four nodes that aren't `out`, nothing is served after a power cut, or after one host of three or two of four are rebooted, emptied or restored. A larger cluster stops in the same way if two voters are emptied and a third is rebooted. Run `kelpie cluster confirm-voter`. With `--trust-drives`, four nodes need no command after reboots and power cuts.

## How it showed

It is the price of the fixes for [bug 2](02-removed-voter-forks.md) and [bug 90](90-two-of-three-cut-off-and-given-up.md). Two [promises](../../docs/promise-list.md) give way: S13, that no operator is needed within two losses, and O6, that after a power cut the hosts need only be started.

`kelpie up` then couldn't bring three or four nodes back on a rebooted machine. It waited 90 s, stopped them all, and exited 1.

## Cause

Right data comes first, and both can't be kept. Take two histories of n0, n1 and n2. In one, the power fails on the first day. In the other, n2 is switched off that day and removed, others join, health is `ok`, and guests write. Then
the power fails, n0 and n1 are restored to the first day, n2 is switched on, and the others are late. That is two losses. The three have the same bytes and hear the same messages in both, so they do the same. Serving is required
in the first and stale in the second. With four voters, two are removed together. With three, two can be removed together while they are only cut off, and then one rollback is enough, which to them looks like one reboot. [More](../../docs/internals/epochs.md#three-or-four-voters). [Bug 2237](2237-ghosts-with-one-rollback.md) has the like proof for two emptied voters of five.

## What was tried

A review checked that argument and found no gap: it needs no clock, no third loss and no false word from an operator. The wait isn't asked for when four hosts are rebooted or emptied one at a time, nor when processes are restarted without a reboot.

`kelpie up` now makes the operator's check itself (`kelpie/src/local/launch.rs`). It confirms the voters if every folder that isn't empty asks for that, and lists just the nodes of `cluster.json`, less those that refused to start
because they were removed. Otherwise it prints the advice and waits. It can't know of a node that was joined to its cluster by hand, so with such nodes, start them before `up`.

## Cost

The wait itself.

## Tests

`three_hosts_come_back_from_a_power_cut_by_themselves` is expected to fail. `three_or_four_hosts_come_back_from_a_power_cut_on_the_operators_word` follows the advice, and
so does `one_of_three_hosts_that_is_rebooted_or_emptied_is_taken_back_on_the_operators_word`. The controls are `four_nodes_need_no_operator_when_they_are_rebooted_in_turn` and `three_hosts_need_no_operator_when_their_processes_are_restarted`. The module `reboots` of the tests of `up` has three cases that it confirms, and one that it mustn't.
