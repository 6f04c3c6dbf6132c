# Bug 731: a plain `detach` goes through under a paused vhost-user VM

Status: fixed.

## How it showed

A tester paused a VM under QEMU 7.2, and then cancelled its migration, finished one, or restarted its node. Each time `disk detach` then ended the reservation without `--force`. The resumed guest got only errors, or its QEMU blocked. No data was wrong, but the disk could have been deleted or given away.

## Cause

A node counted only a client that had the disk open. A QEMU opens it when it starts the rings, and lets go when it stops them during a migration.

## Fix

For a reservation's only part, any QEMU that is connected to its vhost-user socket counts (`gateway/disk/reserved/commands.rs`).
With two parts it doesn't, since a finished migration's source and an unused destination are stopped QEMUs too, and `detach` is the operator's word on which is the VM.

## Cost

A VM that has yet to run, or whose restored guest is held, has to be ended before a plain `detach`. One just after QEMU's end may take 0.5 s longer. Protocol: a new field in the question about clients.

A QEMU that is between two tries to connect isn't seen, and `disk show` still has no `attached_to` for one that hasn't opened the disk.

## Tests

`a_paused_qemu_keeps_only_the_last_part_from_being_detached` fails without the fix. `a_qemu_counts_while_it_is_connected_although_it_has_started_no_ring` checks the real socket.
`a_process_gets_a_later_reservation_through_its_vhost_socket_only_after_a_plain_detach` had relied on the bug in one case. That now expects the refusal, and then detaches a migration's part instead.
In the three original cases the `detach` is refused, and the guest reads its data.

## Attack

A tester paused a real guest under QEMU 7.2. A plain `detach` was refused after one crash of its node and after two, once an unused destination had been detached, and after its socket had been made again. Of two that were sent at once, one for each part, the source's was refused.
It went through at once after a saved, held or unstarted QEMU had been killed, and at a finished migration's source. A disk could still be unplugged, detached and plugged in again. That needs the `chardev` removed, as it did before.

**One paused QEMU is still missed**, in two runs of two. Its node had restarted, and its `attach` was then repeated with another path. The old socket forgets its protocol as it closes, though its connection stays open. It is the same without the fix.
The changed test was only read. It still checks that a connected process isn't released, and now checks the refusal too.

A connection at a path that has been closed now counts too. `a_qemu_counts_although_its_reservation_has_gone_to_another_path` fails without that.

A second tester paused real guests, restarted their node, and changed their paths: once, twice, there and back, by `migrate`, to an NBD socket elsewhere, and with the old path given to another disk's vhost-user socket. Each plain `detach` was refused, the guest read on, and the `detach` went through once QEMU had been killed.

**A paused QEMU is still missed if its own path now serves NBD**, for the same disk or another, in two runs of two. The `detach` went through and the guest got errors. The check goes by the path's present protocol, and not by the connection's.
Conversely, an NBD connection that has never opened the disk, at a path that was left, now holds up a plain `detach` until it closes.

Each connection now keeps its own protocol, which ends both. `a_qemu_counts_although_its_path_has_come_to_serve_nbd` fails without that.

A third tester ran both cases again, twice each, and the seven other changes of path once. Each `detach` under a paused guest was refused, the guest read on, and the `detach` went ahead once QEMU was killed. The unopened NBD connection held up nothing.
