# Bug 732: a VM that has yet to run when its node restarts gets only errors

Status: fixed.

The log names [the relay](../relay.md), which outlives the node. It doesn't ask whether a guest boots or has reset its device.
Tests: `a_vm_that_has_yet_to_run_when_its_node_restarts_boots_where_the_last_did_not`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

[Bug 54](54-restart-during-a-reboot.md)'s page had it by reading. A tester showed it under QEMU 7.2: a disk was detached and attached at another node, QEMU was started paused, as libvirt does, and that node was restarted cleanly. Every read then failed. At the same node as before, the guest was served.

Another tester showed it at the same node, in two runs of two: the last guest had lost cached writes and been stopped in good order, and the disk was attached again with `--force`.

## Cause

A node knows a new QEMU by its question about the disk's size, which it doesn't repeat when it reconnects. It has no mark to carry that until it starts the rings. So its guest is taken to have reset its device, and that is let in only at the node that served the last one, and only if that one's hand-over records no loss (`front/device.rs`).

## What was tried

Nothing was built. Two ways were read through, and each weakens a guard against stale memory.

- The log could forget the last node when a reservation ends. But a saved state that is out of date runs if its node is away when the restore ends ([bug 25](25-migration-forgets-reads.md)), and once it has suspended, only this rule keeps it off the disk at another node.
- The note beside the socket could remember that the process is new. But the same guest may have arrived, run and suspended while the node was away, and would then count as booting.

Nor may a forced `attach` clear the loss from the hand-over. It is what keeps errors coming for the guest that had the loss, if that is restored and then suspends.

## Cost

None.

## Tests

`a_vm_that_has_yet_to_run_when_its_node_restarts_boots_where_the_last_did_not` and `a_vm_that_has_yet_to_run_when_its_node_restarts_boots_where_the_last_lost_writes` are expected to fail. They use the test driver, which has no fault of QEMU 7.2's.
