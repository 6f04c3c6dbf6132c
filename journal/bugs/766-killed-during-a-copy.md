# Bug 766: after QEMU is killed during a live save or a migration, the VM's next boot is held

Status: fixed.

With [the relay](../relay.md) no copy can lack pages, so nothing is doubted.
Tests: `a_vm_boots_anywhere_after_its_qemu_was_killed_during_a_migration_or_a_live_save`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

The check of the promises found it, with QEMU 7.2 (R3, S13). A guest read during a live save, QEMU got SIGKILL, and a new QEMU that booted at the same node was held. So was one at a migration's destination, after a plain `detach` of the source.
Both booted if the guest hadn't read during the copy. It is a cost of the fixes of [bug 25](25-migration-forgets-reads.md) and [bug 362](362-suspended-guest-lacks-pages.md), which no known issue described.

## Cause

The read raises a doubt in the disk's log, which only a hand-over or a cancellation ends (`front/device.rs`). A QEMU that is killed leads to neither.

## Why it isn't fixed

Nothing was built. The node sees only a hang-up. A QEMU that lives on after one drops its log of pages unread, and can finish a copy that lacks them. If that guest was suspended, the copy starts with unused rings, just like a VM that boots.
So ending the doubt at a hang-up would bring bugs 25 and 362 back, and those are worse: there a guest runs with stale memory, while here it waits, is reported, and loses nothing.
Seeing that the process has exited isn't enough either, since it may have finished the copy first.

## Cost

None.

## Tests

`a_vm_boots_again_after_its_qemu_was_killed_during_a_live_save` and `a_vm_boots_at_the_destination_after_its_qemu_was_killed_during_a_migration` are expected to fail.
