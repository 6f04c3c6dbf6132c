# Bug 297: a stranded guest with two vhost-user disks may get only errors from one when it is resumed at its source

Status: fixed.

With [the relay](../relay.md) no guest is held, so none has to go back to its source for one disk's sake after it has written another. A destination whose host dies after it has written still costs the VM a reboot, as it does with one disk.
Tests: `a_guest_with_two_disks_arrives_although_one_sources_node_is_away`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

In a review of [bug 207](207-guest-lost-at-both-ends.md)'s fix, and then with the test driver: one disk was written at the destination while another held the guest. That the source then gets errors is bug 207's rule, and wasn't run with two disks.

## Cause

Each disk is served as soon as it has arrived. QEMU starts one device after another, and a node doesn't know which disks share a VM. Once a disk is written, its log no longer lets the source's device in again.

## What was tried

Nothing was built. The node can't wait for the guest to run, since QEMU doesn't say when it does, and a guest that waits for that write sends nothing more.
A write that was already waiting at the arrival is still waiting at the source, so the log could let the source in after it. That would need each such write to be marked in the log.

## Cost

None.

## Tests

`no_disk_is_written_at_the_destination_while_another_holds_the_guest` is expected to fail.
