# Bug 762: after a quick pause during a live save, the VM's next boot is held

Status: fixed.

With [the relay](../relay.md) no copy can lack pages, so nothing is doubted.
Tests: `a_vm_boots_again_after_a_quick_pause_during_a_save_that_was_cancelled`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

A tester showed it with a real guest under QEMU 7.2, and no fault: once in six tries with `stop` and `cont` sent in turn, and at once when they were sent together. With 0.3 s between them, eight tries passed. The case of a migration was only read.

## Cause

The read raises a doubt, which the pause's hand-over would end. That waits until QEMU has read the log of pages, and the next start drops it (`vhost/session/history.rs`).
The later run may end the doubt neither by a cancellation nor by an ordinary stop, since the disk's log can't tell this from [bug 640](640-cancelled-migration-leaves-a-doubt.md), in which pages were dropped.

## What was tried

Nothing was built. The next start could wait for the old hand-over, if the log of pages has been read. But that hand-over first waits for a flush, and once committed it lets a copy of the guest in until the start follows.
That changes the order that guards against stale memory, and needs an attack of its own.

## Cost

None.

## Tests

`a_vm_boots_again_after_a_quick_pause_during_a_save_that_was_cancelled` is expected to fail.
