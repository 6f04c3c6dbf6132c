# Bug 15: `accept-loss` says that nothing is at stake, and destroys a staged write on a stalled drive

Status: fixed.

## How it showed

Two of a staged write's holders were lost, one of them its gateway. The third had it on a drive that hung for a minute. The preview listed no data at stake, and after the command the blocks were unreadable for good, although the drive came back.

## Cause

A node said that it had no copy when it only couldn't see one. So the blocks were written back as damaged, and the good copy was freed. The same answer could stop a disk whose list of snapshots was on such a drive. And the stakes didn't count that host.

## Fix

Answers about copies are now *held*, *absent* or *unknown* on the wire, so no caller can take one for another. A node says *absent* only while every drive that it lists serves, or has been removed by an operator. A drive that was given up by a timer may still come back, so it doesn't count as gone.
Only *absent* from every node proves that something is gone for good. A host with a drive out of service counts as suspect in the stakes.

## Cost

Availability: after `accept-loss`, a write that is found nowhere waits for every drive in the cluster that is out of service. `kelpie status` names each, with the `kelpie drive remove` that ends the wait. Protocol: the third value.

## Tests

`copies::hidden_drives` in the simulator. `accepting_the_loss_of_other_hosts_spares_a_staged_write_on_a_stalled_drive` and `a_last_copy_on_a_stalled_drive_is_at_stake` are the two halves of the original case. `a_drive_that_never_returns_is_named_and_removing_it_lets_the_disk_go_on` follows the advice. All three fail without the fix. `so_are_the_drives_of_a_node_that_is_out` does the same for a node with no drive left. `a_disk_is_not_stopped_for_a_list_of_snapshots_that_is_only_out_of_sight` is the stopped disk.

## Attack

A review read the callers that conclude anything from an absence, and found none that takes *unknown* for it. It added the test of the stopped disk, which fails if *unknown* counts as proof.
