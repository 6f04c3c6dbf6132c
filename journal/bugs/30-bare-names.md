# Bug 30: under a bare name, a replaced QEMU that reconnects overwrites saved data, and a flush succeeds over a lost write

Status: partly fixed.

Known issue: a QEMU that opens a disk over NBD by its bare name, and reconnects by itself after its VM was started elsewhere, is served like any new client when the disk is free, so it can overwrite the new VM's data or open a later disk of the same name; reserve every VM's disk with `kelpie disk attach`.

## How it showed

With `reconnect-delay`, QEMU outlives its gateway.

1. On a `writeback` disk, it reconnected after the gateway's crash, and its flush succeeded over writes that had died there.
2. Its VM was started elsewhere. While the new VM's node restarted, the old QEMU took the disk, and sent a write again that then lay on top of saved data.
3. The disk was deleted and its name used again, and the old QEMU read and wrote the new disk.

## Cause

NBD has no session. A client that reconnects sends the export's name, as it did the first time, and nothing else.

## Fix

The first is fixed: a bare name's writes are never cached ([bug 29](29-migration-hides-lost-writes.md)), so no flush has anything to vouch for falsely.

## What was tried

The other two have no fix that keeps the interface. Take one history: A has the disk at n0, n0 dies, B opens the disk at n1, saves a write, and is gone, because it has left or n1 is restarting. Now a connection from A's host and process comes to n0,
names the disk, and writes. Either

- A is a program that has deliberately opened the disk again, as a tool does that takes turns with another. The interface says that the disk moves at once if its gateway has no client, and within 5 s if that is dead. It must be served.
- Or A is a QEMU that is reconnecting, and must be refused.

Every node has received the same bytes, from the same peers, at the same times in both, so it does the same in both. That holds for a name that was used again too. It also rules out each of these, which were thought about and not built:

| Idea | Why it fails |
|---|---|
| Remember the client's address, TLS identity or, on a Unix socket, its process | They are the same in both histories. |
| Hand out a token in the handshake | The protocol has no field that a client sends back. Nor does QEMU notice what a server changes: 7.2 reconnected to another image of twice the size, and read and wrote it. |
| Refuse a connection that begins with a write | A new client may do so, and an idle old one needn't. |
| Refuse all reconnects for a while | QEMU goes on trying for ever. |

Only a name that differs from one VM to the next tells them apart, and that is what a reservation's export is.

## Cost

As for bug 29.

## Tests

- The flush: `a_bare_names_write_waits_for_the_keepers_drives_even_on_a_writeback_disk`, which fails without the fix.
- The rest: `a_replaced_client_of_a_bare_name_never_writes_again` is expected to fail. Its control, `a_replaced_client_of_a_reservation_never_writes_again`, passes.

## Attack

A review checked the proof. It shows that no node can tell the two histories apart, and leaves open that the client might, by giving up when the export looks different. That was tried with `qemu-io` and `qemu-nbd`, and it doesn't, as the table now says.
What is left is to refuse every write by a bare name, which the interface rules out.
