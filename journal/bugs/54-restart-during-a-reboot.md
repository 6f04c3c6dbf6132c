# Bug 54: a node's restart while a guest reboots hangs that guest for ever

Status: open.

Known issue: with QEMU 7.2, a vhost-user guest whose node restarts while its device is stopped (it is paused, rebooting, or waiting to migrate there) never gets its disk back until its QEMU is restarted.

## How it showed

A guest rebooted as its node was restarted, and hung in its firmware or kernel. QEMU said `running`, and a reset didn't help.
A migration whose destination's node restarts meets the same fault: it completes, the guest runs there without its disk, and Kelpie reports nothing.

## Cause

On a hang-up QEMU 7.2 removes its socket's handlers, and puts them back only if the device was running (`vhost_user_async_close`). It still connects, but never repeats the handshake.

## What was tried

Nothing in the node. Waiting on SIGTERM for stopped devices to start would narrow the window for a clean restart, and do nothing for a crash or a paused VM. No newer QEMU has been tried.

## Cost

None.

## Tests

`a_guest_that_is_rebooting_outlives_its_nodes_restart` is expected to fail. It stops the device by unbinding the guest's driver. Its control, `a_guest_that_has_rebooted_outlives_its_nodes_restart`, passes.

## Attack

A review resumed a guest whose node had been killed while its device was stopped. QEMU did try to start the device on the new connection, and the node hung up. By reading, that is because no features had been agreed there.
So a node that assumed them might serve such a guest. That hasn't been tried, and QEMU would no longer notice a hang-up.
