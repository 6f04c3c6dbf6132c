# Bug 30: under a bare name, a replaced QEMU that reconnects overwrites saved data, and a flush succeeds over a lost write

Status: fixed.

## How it showed

With `reconnect-delay`, QEMU outlives its gateway.

1. On a `writeback` disk, it reconnected after the gateway's crash, and its flush succeeded over writes that had died there.
2. Its VM was started elsewhere. While the new VM's node restarted, the old QEMU took the disk, and sent a write again that then lay on top of saved data.
3. The disk was deleted and its name used again, and the old QEMU read and wrote the new disk.
4. `qemu-io -r`, with default options, had a snapshot open. That was deleted and made again, and the node restarted. After two errors it read the later snapshot. So the bug needed neither a write nor `reconnect-delay`.

## Cause

NBD has no session. A client that reconnects sends the export's name, as it did the first time, and nothing else.

## Fix

No name that can be used again is accepted. A tool gets a [URL](../disk-urls.md), which ends once anybody else has had the disk. And every answered write is saved, so no flush has anything to vouch for.

## What was tried

No fix keeps bare names. Take one history: A has the disk at n0, n0 dies, B opens the disk at n1, saves a write, and is gone, because it has left or n1 is restarting. Now a connection from A's host and process comes to n0,
names the disk, and writes. Either

- A is a program that has deliberately opened the disk again, as a tool does that takes turns with another. It must be served.
- Or A is a QEMU that is reconnecting, and must be refused.

Every node has received the same bytes, from the same peers, at the same times in both, so it does the same in both. That holds for a name that was used again too. It also rules out each of these, which were thought about and not built:

| Idea | Why it fails |
|---|---|
| Remember the client's address, TLS identity or, on a Unix socket, its process | They are the same in both histories. |
| Hand out a token in the handshake | The protocol has no field that a client sends back. Nor does QEMU notice what a server changes: 7.2 reconnected to another image of twice the size, and read and wrote it. |
| Refuse a connection that begins with a write | A new client may do so, and an idle old one needn't. |
| Refuse all reconnects for a while | QEMU goes on trying for ever. |

## Cost

Every program that opened `nbd://HOST/NAME` must ask for a URL first, which takes the cluster's secret. A tool no longer outlasts its node's restart, and two tools share a disk only by sharing a URL.

## Tests

`a_replaced_client_of_a_url_never_writes_again` has the schedule of the expected failure. `a_writer_that_reconnects_is_served_until_another_has_had_the_disk_and_never_again` and
`a_reader_that_reconnects_never_gets_a_later_snapshot_of_the_same_name` run the other cases with a real `qemu-io`. The rule's model and random faults are in [the journal](../disk-urls.md#how-it-was-checked).
