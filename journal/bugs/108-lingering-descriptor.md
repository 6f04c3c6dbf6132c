# Bug 108: a compromised QEMU freezes its node by sending it a socket that is slow to close

Status: open.

Known issue: A compromised QEMU can freeze its node, by passing it a lingering TCP socket over its own Unix socket. Under the packaged unit, systemd restarts the node after two minutes.

## How it showed

In looking for other ways to bug 38's effect. A client of a VM's own NBD socket sent one byte, with a TCP socket attached that had unsent data and an `SO_LINGER` of 8 s, and closed its own copy.
A neighbour on that node waited 8.2 s. The client chooses the time. The node was paused for 0.1 s, so that the client's copy closed first; a client could instead keep trying.

## Cause

A descriptor that comes with bytes which are read plainly is closed by the kernel, on the reader's thread, and the last close of such a socket waits. By reading, the same goes for descriptors that are still queued in a
Unix socket when the node closes it: a connection that it refuses, and vhost-user's two channels.

## What was tried

No fix yet. From Linux 6.16, `SO_PASSRIGHTS` can refuse descriptors on NBD's sockets. On older kernels, and for vhost-user, they would have to be received, and closed on another thread, as would every Unix socket that a VM has had.

## Cost

None.

## Tests

`a_descriptor_that_is_slow_to_close_does_not_stop_the_node` is expected to fail. Its control sends a socket that doesn't linger.
