# Bug 38: a compromised QEMU hangs its node for ever

Status: fixed.

## How it showed

QEMU cleared `O_NONBLOCK` on the eventfd that it had given for interrupts, and filled its counter. The node's thread blocked in `write`, even after that QEMU had gone.
Every VM on the host stopped. The process ignored SIGTERM, and systemd had no reason to restart it.

## Cause

The flag belongs to the open file, which QEMU shares, so the node's setting it proved nothing.

## Fix

The node no longer writes to the eventfd. It submits an empty read to Linux AIO, and has the kernel signal its end there, which never blocks (`vhost/interrupt.rs`).
Polling first would be a race, and a thread for each guest would be lost for good each time. Kick and call descriptors must be eventfds, and the channel for notices a Unix socket.
That is checked on the connection's own thread (`vhost/shared.rs`).

[Bug 108](108-lingering-descriptor.md) was another way to the same effect. The packaged unit has a watchdog of two minutes, which the thread that serves guests feeds.

## Cost

An interrupt takes two system calls instead of one; that wasn't measured. vhost-user needs a kernel with AIO. Under systemd, a node that is stopped for two minutes is restarted, and loses its cached writes.

## Tests

`an_eventfd_that_would_block_does_not_stop_the_node` and `only_an_eventfd_is_taken_for_interrupts` failed without the fix. `a_running_node_keeps_systemds_watchdog_fed` plays systemd's part, and fails against the binary of 6fbfada;
a real systemd hasn't been tried. In the original case the neighbour carries on, and SIGTERM stops the node.

## Attack

A review read the interrupts, the checks of descriptors and the watchdog, and found nothing beyond bug 108. Nothing was run.
