# Bug 205: a vhost-user VM that has lost cached writes needs an operator before it can boot

Status: fixed.

## How it ended

[Every answered write is now saved](../no-writeback.md), and `writeback` has gone. So a crash is only a pause, and nothing has to tell a reboot from a waking.

`a_vm_carries_on_after_its_node_has_died_with_a_write_under_way` has the crash.

The rest of this page is from before that.

## How it showed

It is the price of the fixes for [bug 28](28-suspend-hides-a-loss.md) and [bug 112](112-suspended-guest-moves.md). [Promise](../../docs/promise-list.md) D23, that such a guest gets errors only until it reboots, gives way.

## Cause

Right data comes first, and both can't be kept. Take two histories, in each of which a guest has lost a write. In one it reboots. In the other it suspends to RAM and wakes, still believing in that write.
Linux resets the device for both, so QEMU stops the rings, brings blank in-flight records, and starts unused rings. With a new QEMU it is the same: one boots a guest, and the other restores a guest that was saved while suspended.
Each makes the device, asks for its size, and starts unused rings. Then each guest writes and flushes. The node hears the same in both, so it does the same. D23 requires that flush to succeed in the first, and R6 and P2 forbid it in the second.

## What was tried

Two narrower rules were tried, and each let a real guest's `fsync` succeed over a lost write: taking a reset for a reboot (bug 28), and taking a new QEMU for one (bug 112).
Firmware often reads a disk at a boot, and not at a waking. But a guest that wakes may make the same reads, so that proves nothing. Nor would [a feature bit](112-suspended-guest-moves.md#what-is-left) that changed with each loss.

## Cost

The wait itself.

## Tests

`a_guest_that_has_lost_writes_is_served_once_it_has_booted_again` is expected to fail. `a_reserved_vhost_guest_that_has_lost_writes_gets_errors_until_it_boots_in_a_new_reservation` follows the advice with a real guest, and checks its data.
The control is `a_writeback_guest_carries_on_if_its_writes_were_saved`.
