# Bug 640: after a cancelled migration and a restart of the source's node, a VM that boots at the destination is held

Status: fixed.

With [the relay](../relay.md) no copy can lack pages, so nothing is doubted.
Tests: `a_vm_boots_anywhere_after_a_cancelled_migration_whenever_the_sources_node_restarted`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

An attack on [bug 362](362-suspended-guest-lacks-pages.md)'s fix found it, and it is new with that fix. A real guest read while it migrated, the migration was cancelled, and its node was restarted cleanly. The guest was later paused, its QEMU ended, and the source detached without `--force`.
A VM that then booted at the destination was held, in two runs of two. Without the restart it booted. No data is lost or wrong.

## Cause

The read raises a doubt, and a cancellation didn't end it. A hand-over does, if it is by the same run of the device or QEMU is copying the guest then. After the restart the run is another, and nothing is being copied (`front/device.rs`).

## Fix

When QEMU stops logging pages while the rings still run, the run that raised the doubt withdraws it (`vhost/copying.rs`). A run numbers its copies, and the log takes a withdrawal only from the run that is being served, and for its latest copy or a later one.
So one that is delayed can't end the doubt of the next migration.

QEMU stops the rings before it finishes a copy. Even if it didn't, a copy that is made while they run has used rings, and needs a hand-over anyway. And the same run's hand-over would have ended the doubt later.

## What is left

If the node restarts first, QEMU has dropped a log of pages. The log sees just the same as if the migration had ended while the node was away, and the original was then resumed. That copy lacks pages, so a later run may not end the doubt.
The doubt also stays if the record of the copy was still on its way at the cancellation.

## Cost

One commit for each cancelled migration in which the guest read. Nothing waits for it. Format and protocol: one more change of a device, and a number in the record of a copy and in checkpoints.

## Tests

`a_vm_boots_at_the_destination_of_a_cancelled_migration_after_a_restart_of_the_sources_node` was the expected failure. The original case was run again with a real guest under QEMU 7.2, and the VM booted. Bug 362's guest was still held when its node was killed.
`a_guest_is_doubted_again_when_it_reads_in_the_migration_after_a_cancelled_one` and `a_cancellation_ends_only_the_doubt_of_its_own_copy` check what must still be held.
`a_vm_boots_at_the_destination_of_a_migration_that_was_cancelled_after_a_restart_of_the_sources_node` is expected to fail.

## Attack

A tester cancelled two copies in which a real guest had read, under QEMU 7.2, and then ran [bug 362](362-suspended-guest-lacks-pages.md)'s case in a third: the guest read, its node was killed, and it suspended. It was held and reported in four runs of four.
The cancelled copies went to a real destination that stayed attached, or to a pipe. In one run the other nodes were paused across the last cancellation and the start of the next copy, and in one the source's node was back before the end.
The guest ran, with the right data in its cache, if its node stayed up, or was back before it suspended. This page's own case booted, as did a VM after a cancelled save and a restart of its node. Before the fix the first was held.
Migrations there and back, with a cancellation between them, were neither held nor refused. The changed tests were only read, and are no less strict.
