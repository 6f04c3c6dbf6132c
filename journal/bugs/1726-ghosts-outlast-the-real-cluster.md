# Bug 1726: ghosts go on serving beside the real members

Status: partly fixed.

Harm: stop.

Known issue: A drill on the real network that has three hosts of its own, or copies of three absent members, can stop a cluster that has lost power since. Stop the drill, and run `kelpie cluster confirm-history`. No test repeats it.

## How it showed

An outside test of the project's own suspicions started the real members 8 s after five ghosts. The ghosts went on giving old blocks, and said `ok`. fa0616ac had stopped them.

## Cause

Since eras, a node stopped only if three of its own voters differed from it, and a ghost's voters are ghosts.

## Fix

A node that is [superseded](../../docs/epochs.md#meeting-another-history) serves nothing and erases nothing. `model/epochs/rivals.rs` runs the shipping rule.
What ghosts serve before three real hosts answer is still stale: that is [bug 136](136-five-voters-rolled-back-with-former-ones.md). A drill of three hosts on the real network now keeps health from being `ok`.
By reasoning, a drill that has been joined by three new hosts looks to the real cluster as that does to ghosts, and so stops it. And a `Confirm` from any node of the same history reinstates a node, without its own look at the rivals.

## Tests

`rivals::ghosts_stop_for_good_once_three_real_hosts_answer`, and for the way out, `an_operator_can_keep_a_superseded_history_once_the_other_is_stopped`. No run of them without the fix is recorded.
