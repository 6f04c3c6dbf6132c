# Bug 108: a compromised QEMU freezes its node by sending it a socket that is slow to close

Status: fixed.

## How it showed

In looking for other ways to bug 38's effect. A client of a VM's own NBD socket sent one byte, with a TCP socket attached that had unsent data and an `SO_LINGER` of 8 s, and closed its own copy.
A neighbour on that node waited 8.2 s. The client chooses the time. The node was paused for 0.1 s, so that the client's copy closed first; a client could instead keep trying.

## Cause

Whoever lets go of a file last does the work of closing it. A descriptor that comes with bytes is let go by the thread that reads them, and one that is still queued by the thread that closes the Unix socket.
That was the node's thread for NBD's connections, for refused ones, for a listener with a backlog, and for vhost-user's two channels. It also unmapped a guest's memory, which may free all of it.

## Fix

Each listening Unix socket has a `Closer` (`turns/closer.rs`), which is a queue with at most one thread. Whatever could hold a client's descriptor is closed there.

- NBD peeks before it reads (`turns/unix.rs`). If descriptors came with the bytes, the closer takes those bytes out of the socket, and that connection isn't read meanwhile. So no descriptor enters the node's table.
  Bytes that are sent out of band are kept in line, or a read would drop them, and their descriptors, unseen.
- A connection with anything unread goes to the closer, as does a listener.
- vhost-user receives descriptors on its connection's own thread. Its socket, its channel for notices, its mappings, and the wait for that thread to end, all go to the closer.
  The channel must be a stream, since sending on a datagram socket can empty its queue.
- While a closer is busy, its socket accepts nobody, and its vhost-user connection obeys nothing more. So a VM holds up only itself, with one closer and one other thread for each of its sockets.

`SO_PASSRIGHTS` needs Linux 6.16, and is no use to vhost-user. Receiving NBD's descriptors and closing them elsewhere would let a VM fill the node's table, and have it flush a FUSE file.

## Cost

Reading NBD from a Unix socket takes up to two more system calls, and copies the bytes twice. That wasn't measured. A socket whose closer is stuck serves no new client until the linger ends, or `disk detach` and `disk attach` make it anew.
A tool can do that to other tools, at `--nbd`'s Unix socket.

## Tests

`a_descriptor_that_is_slow_to_close_does_not_stop_the_node` was the expected failure. It has two variants, for a byte out of band and for one that is never read. `crates/host/vhost/tests/vhost/descriptors.rs` has
the channel for notices, a refused client, a bad message, a backlog, and the bound. Each failed when its closing was put back on the node's thread.
The test that a datagram socket is refused passes without the node's own check, since the `vhost` crate refuses it a moment later.
[The combined test](../hostile.md) tries them on a real node.

Not tried, and in [the leads](../leads.md): a node that ends, or starts itself again, while it has such a descriptor.

## Attack

A review read the closer, the peek and each place that drops a client's descriptor, and found no way round them. It found [bug 177](177-descriptors-left-unread.md), in the descriptors that go the other way.

The combined test's sockets lingered for only 40 ms, since their listener had room for all that they held. So it passed with either half of this fix undone. They now linger until they are let go, and it fails with each.
