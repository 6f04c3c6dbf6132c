# Bug 633: a dead `--outage wait` client with a deep NBD queue keeps its disk

Status: partly fixed.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** If an NBD client on TCP with `--outage wait` dies with many writes waiting, it keeps its disk for about six minutes. Wait, or use `disk detach --force`.

In full: if an NBD client with `--outage wait` dies on TCP with more writes waiting than its node reads ahead, as on full drives, it keeps its disk until those writes can go on or its host resets the connection, which takes Linux about six minutes. Until then `disk detach` needs `--force`. A reservation's socket is not affected.

## How it showed

The check of the promises found it. On full drives, a client with 16 writes of 1 MiB waiting closed its socket. 35 s later its export still couldn't be opened, and `disk detach` said that it had a client.
That was so over TCP and over the reservation's socket. The same report had a vhost-user case, which is [bug 590](590-destroyed-vhost-qemu-writes.md).

## Cause

The end of the stream lay behind more than the node reads ahead. Otherwise a request times out, and its reply finds the socket closed. With `--outage wait` none does.

## Fix

Such a connection asks the kernel about its socket at each turn, and ends as it would if a reply had failed. That finds a closed Unix socket, and a TCP connection that was reset or has timed out.

## What is left, and why

After an ordinary close over TCP, the client's kernel goes on offering the unsent bytes, and looks like a live client. With bare sockets that had the node's keepalives, it gave up after 345 s.

Sending it a byte would draw a reset. But only four can be sent ahead of a reply, writes need those as [evidence](510-closed-write-in-a-migration.md), and the client may die after the last.
Spooling the queue would reach its end, but not on the full drives where this shows.

TCP's urgent data is outside the stream, so it was tried on bare sockets. One byte drew the reset from a closed client. But when a live one had a reply unread, two of three such bytes went into its stream, which would corrupt its next reply.

## Cost

A `poll` about ten times a second for each such connection.

## Tests

In `nbd/vanishing.rs`, `a_client_that_closes_a_unix_socket_behind_writes_that_wait_for_ever_loses_its_disk` and `a_client_whose_connection_is_reset_behind_writes_that_wait_for_ever_loses_its_disk` failed without the fix.
`a_client_whose_stream_ends_behind_writes_that_wait_for_ever_loses_its_disk` is expected to fail. The original case now passes over the socket, and still fails over TCP.

## Attack

A tester stalled real nodes' disks for 44 s under `--outage wait` clients with 16 to 40 writes of 1 MiB. Live ones, over TCP and at a socket, kept their connections and had every write answered. So did one at a socket that was to disconnect and shut its sending side after them.
Those whose packets were dropped, with and without TLS, were not taken to have left ([bug 614](614-cut-off-client-counts-as-gone.md#attack)). One that closed its Unix socket needed no `--force` once the disk was back.

Nothing new was found. Full drives weren't used, and it wasn't timed how soon a dead client lets go while the disk is stalled.
