# Bug 510: in a migration, a closed connection's write lands on data saved through the other node

Status: fixed.

## How it showed

A tester of the clients found it. A disk was reserved at n0 and migrating to n1. n0 was paused with a write in its socket, its QEMU was killed, and the VM was started at n1, where it read the block, wrote it and flushed.
n0 woke, took the log back, and put the dead QEMU's write on top. It showed over TCP and over the reservation's socket, and broke D14, D12 and P2. A migration that completes isn't affected, since QEMU flushes at the source first.

## Cause

The NBD server held that nothing can overtake a reserved export, since it has one connection. In a migration it has one at each node. The router took the log for any write, with no evidence that its client had outlived the other node's requests.

## Fix

The reservation counts how often the attachment has passed between parts. A connection that attaches and finds the count changed raises a *doubt* about the whole disk, and a read that the other node forwards raises one about its bytes (`reserved/doubts.rs`).
A write to such bytes takes its place in the attachment's order, and waits there until the NBD server has seen its client since (`nbd/src/witness.rs`). The evidence is [that for bare names](../nbd-backlog.md).
So a request that comes after the client has gone is either behind the write, or ends the write's attachment, and then the write needs new evidence.

The gate couldn't do this: a write that has passed it can wait for the log for any time.

## Cost

- Format: a reservation has `last_attached` and `moves`.
- Over TCP, the first write after the log has moved waits for a round trip to the client, and so does one to bytes that the other node has just read.
- At first ([bug 591](591-live-client-is-hung-up-on.md) changed this), if there was no evidence within 10 s the connection was closed, since the other node's requests might be waiting behind that write. A live client then had to reconnect. That took a network that is out or a receive buffer that is full at that moment, or four
  challenges with no reply between them. A dead client's host that sends no reset could thus stall the VM at the other node for 10 s.

As for bare names, a proxy acknowledges for its client. The vhost-user front end gave no evidence, so its writes didn't wait, which was [bug 590](590-destroyed-vhost-qemu-writes.md).
A relay's link now goes through the same code, with QEMU's socket as the evidence. `a_doubted_write_lands_only_if_its_qemu_is_still_there` holds that, and the model of reservations has relays and their resends.

## Tests

In `cluster/predecessors.rs`, these fail without the fix: `a_write_left_in_a_paused_nodes_socket_never_lands_on_one_through_the_other_node`, `a_delayed_write_never_lands_on_one_through_the_other_node` and
`a_delayed_write_never_changes_what_the_other_node_has_read_through_this_one`. `a_live_clients_long_writes_are_carried_out_though_the_other_node_keeps_reading` checks that a live client isn't starved.

## Attack

A tester reran the case on real processes with a client of their own, in 18 ways: both cache modes, TCP with either kind of reply and the socket, and old writes or trims against a new write, or old writes against a read. No old request landed.
Nor did the write of a real vhost-user guest whose QEMU was killed, in one run. Two live clients that wrote the same bytes through both nodes got no error. TLS and a network that delays the write weren't run.

The cost above is real, with no fault. `qemu-io` wrote 32 MiB over a link of 100 Mbit/s while the other node read those bytes. Its connection was closed after 10 s, despite `--outage wait`, and a read at the other node waited as long.
That broke S5, and is bug 591. It passed at 300 Mbit/s, and when other bytes were read.
