# Bug 570: a host that was detached by force gets its old QEMU back in under another name

Status: fixed.

## How it ended

[Each part now has a token of its own](../part-tokens.md), which works only at its node and is never given out again. So it doesn't matter which node an old QEMU reaches, and nothing depends on addresses.

`a_node_that_a_forced_out_hosts_address_floats_to_does_not_let_its_qemu_in` was the expected failure. It now tries the old export at every node.

The rest of this page is from before that. The code that it describes has gone, with all that it says is left, and none of its tests is still expected to fail.

## How it showed

An attack on [bug 511](511-detached-qemu-returns.md)'s fix found it. n0 died and was detached by force, with its QEMU left trying to reconnect. Its host came back as another node, at the same NBD address.
`migrate` to that node needed no `--force`, and the old QEMU's write landed on saved data.

## Cause

The reservation remembered a node's name, but a QEMU reconnects to an address or a path. No epoch has those.

## Fix

Each member has the epoch since which its name has had its addresses (`--listen`, `--nbd` and `--vm-nbd`), and each part the epoch in which it was granted. A node that has joined or moved since a part was granted may be on that part's host.
So if that part was ended by force, `migrate` to such a node is refused too. The refusal names the old nodes, and `--force` is the operator's word for the destination's host alone ([bug 613](613-force-clears-another-hosts-mark.md)).

Refusing only while the old name is no member wouldn't do: the host can join under a new name while its old one is still listed, as the test does.

A member may also move after it has been granted its part, or so shortly before that the node which is asked doesn't know. So a node applies the rule again whenever the export is opened, if it has moved since the listing in its part.
Its own epoch has its address by then. It refuses every client until the operator has run `migrate --force` to it, which for a node that has a part only records that word.
A vhost-user device is spared, once the reservation has served one: the log refuses an old device, and a refusal would give the right one errors. An NBD client of that reservation isn't.

A node may also take the host, and get its part, before the `detach`. Judging it again then would stop every VM that had migrated to a newer node, so it is judged at the `migrate`.
If the destination is newer than the other part, the writer asks that part's node about its client, as for [an unforced `detach`](512-qemu-away-for-a-detach.md). If that client may be trying to reconnect, or the node doesn't answer, `--force` is needed.
A QEMU that is connected at its own node shows that the address is still that node's.

An attack found one more order: a node that had its part moved to the other part's host *before* the `detach`, and the old QEMU connected there and stayed. So the check at the opening fears the other part too, as well as the ended ones.
It refuses without asking, though that can hang a source's VM with no fault. Asking the other node was tried, and undone: [it can vouch wrongly](#attack), and saved data was overwritten.

## What is left

The cluster can't see an NBD address pass to a member whose flags stay the same, as a floating IP address or a DNS name can.
By reading, a `migrate` still takes the other node's word, which is about its last client, and that needn't be the old QEMU.

Requiring `--force` for every `migrate` after a forced `detach` was thought through, and not built. It would be simpler, but wouldn't end this: the address can as well float to a node that has its part already, at any time.
That node would have to refuse every NBD connection after any forced `detach`, its own VM's too, until the operator had sworn that the old QEMU was gone, which can't be known while its host is out of reach.

## Cost

- Availability: after `detach --force`, every migration of that reservation to a node that is newer than the ended part needs `--force`, even if it is another host.
- Availability: if a reservation has such a mark and its VM's own node then changes its `--listen`, `--nbd` or `--vm-nbd` addresses, that VM can't reconnect over NBD until the operator has run `migrate --force` to that node.
- Availability: migrating an NBD VM to a newer node needs `--force` if the source's node is silent, or has lost its client without seeing it leave. Speed: any other `migrate` to a newer node takes up to half a second longer, which is how long the source waits for a client to leave.
- Availability: an idle NBD VM hasn't reconnected since its node's last restart, so it counts as lost in that way, with no fault. The refusal says what to do then, and any request from the guest also ends it.
- Availability: a node that changes its addresses during a migration refuses NBD clients, even at the source, until a `migrate` to that node. That takes `--force` if the other node is silent or has lost its client.
- Format and protocol: two more fields in a member, and a node's listing in `attach`, `migrate` and each part. `ForcedOut` names several nodes.

## Tests

`a_host_that_was_detached_by_force_gets_no_part_unasked_under_another_name` fails without the fix, with the old write on the disk. It has a new node with the old one removed, the same with the old one listed, and a member that moves there.
Bug 511's test is its control: an older node needs no `--force`.
`a_node_that_has_a_part_and_then_moves_to_a_forced_out_host_serves_it_only_on_the_operators_word` fails in the same way without the check at the opening. Its control is the same move after an unforced `detach`.
`a_node_that_has_moved_lets_in_only_a_device_though_its_reservation_has_served_one` fails if the whole reservation is spared.
`a_node_that_may_have_the_host_of_a_source_whose_qemu_is_away_gets_its_part_only_by_force` fails without the question to the source. `a_connected_vm_migrates_to_a_newer_node_without_force_...` is its control.
The audit lets a refusal name another node than the destination only if the destination has joined since that node's part began, or if a fault could have left the part with an older epoch (`a_migration_fears_its_own_source_only_if_the_destination_may_seem_newer`). None of its faults gives a member new addresses.
The swarm blames it if the source is connected and there has been none.
`a_node_that_has_a_part_and_then_takes_a_forced_out_hosts_address_does_not_let_its_qemu_in` changes only `--nbd`, and was the expected failure until a member had a hash of its NBD addresses.
`a_node_that_moves_during_a_migration_serves_it_only_once_it_is_judged_again` fails without the fear of the other part, with the old write on the disk.
`a_node_that_a_forced_out_hosts_address_floats_to_does_not_let_its_qemu_in` shows what is left, and is expected to fail.

The swarm gives nodes new addresses. It replaces a VM that is refused for this reason after a `detach` and a fault, and still fails on any other refusal of a VM.

## Attack

A tester found that this fix **lets bug 511 back in, and saved data is overwritten.** n0 died and was detached by force, with a real `qemu-io` left trying to reconnect. A new node joined at another address, and `migrate` to it was refused, because of a QEMU "on the destination's host".
There was none on that host, so `--force` was given, which cleared n0's mark. A later `migrate` to n0 then needed no `--force`, and the old write landed on newer data, in two runs of two.
That `migrate` was refused, and the data kept, with the programs from before this fix, and when the first migration was to an older node.

The rule's own cases, in which the NBD address changes hands, were only read. So were the changed tests. The audit's scheduler is less strict, as is said above, and the rest are not.

A second tester attacked the check at the opening, on real processes. A node that had a part took n0's NBD address, while a `qemu-io` and a client in a tight loop tried to get in there. None of some 1,800 tries did.
That held through a crash, an emptied folder, a repeated `attach`, and a forced migration to the other node. It held too when that node, or n0 itself, was vouched for elsewhere and then moved to n0's host.
A restart or an emptied folder at the same address brought no refusal, nor did a move after an orderly `detach`. A `qemu-io` at a reservation's socket waited while its moved node refused it, and went on after `migrate --force`.
One order of commands still gets past the marks; see [bug 613](613-force-clears-another-hosts-mark.md#attack). Neither vhost-user nor the cases that are left were run.

The changed tests were only read. The audit is stricter again: it tries the plain `migrate`, and judges a refusal during faults too.
The swarm is less strict. It used to fail on any refusal of a VM, and now accepts this one after any `detach` and any fault, whether or not the node has moved. So it would miss a wrong refusal after a mere restart, and it never tries the advised `migrate --force`.

A third tester found **one more order in which saved data is overwritten**, though the member's own flags change. n1 had its part, n0 died, and n1 was restarted with n0's address as a second `--nbd`. The old `qemu-io` got in there, since nothing had been detached yet.
n0 was then detached by force, and a plain `migrate` to n2 went ahead. The old client's next write landed on what had been saved through n2, in two runs of two, while n1 refused new clients for fear of that very QEMU. It is the same without the newest fixes.
With the `detach` before the restart, the client was refused and the data kept. The opening looks only at parts that have ended, the source is asked only at a `migrate`, and an open connection is never judged again.

The question to the source also **refuses an idle NBD VM after a clean restart of its node**, because QEMU reconnects only for its next request. A real guest needed `--force` to migrate to a node that had just joined, and after a rolling restart that added `--vm-nbd` to every node, over TCP and at a socket.
Neither did before. The refusal says to stop that QEMU, which is the VM to be moved, and not that one read by the guest is enough. An older destination needed no `--force`, nor did a guest that had read since.
A vhost-user guest was never refused: not after that rolling restart, nor when its own node's addresses changed after a forced `detach`. The second tester's cases still held, with none of some 1,750 tries let in.

The changed tests were only read. The audit let a refusal name the source after any fault at any node, and [now asks for a join of the destination](#tests), or a grant that may have lagged.
Given that, it still doesn't ask whether the source's client was connected throughout, or is a vhost-user device. The swarm was as loose, and [now judges each node that is named](../simulator.md#refusals-for-fear-of-an-old-qemu).
But any fault still stands for a move, so it would miss a wrong refusal of a connected source after a mere pause, which it blamed before unless there had been a `detach`. It could note when each node last joined or got a new address, and ask that of the destination.
Its nodes never change their NBD addresses. The test in `predecessors.rs` is no less strict.

A fourth tester ran the third's order again, with the fear of the other part. The old `qemu-io` was refused and the data kept, in two runs of two; without that fix it was overwritten.
So it was refused when the source took its dead destination's address, through a repeated `attach`, that node's return elsewhere and its plain `detach`. A move before the migration, a restart in place and an emptied folder brought no refusal.

**A migration's source that is restarted with one more `--vm-nbd` now hangs its running NBD guest, and the refusal's advice doesn't free it**, in two runs of two. That is new, but milder than the bug: nothing is lost. Health stays `ok`.
The node's log says to force a `migrate` to the destination, which succeeds and changes nothing. It takes a `migrate` to the *source*, with `--force` if the destination has restarted too. The guide for guests names this refusal only after a forced `detach`.

The changed checker was only read. The swarm is less strict than just before, and than the rule needs: after any fault, it lets either node of a migration refuse its VM for fear of the other, whether or not it has moved.
So it would miss that refusal after a mere restart. Its earlier change, to judge each node that is named, only made it stricter.

A fifth tester attacked the question at the opening, and found that **the other node can vouch wrongly, and saved data is then overwritten**, though n1's own flags change. The answer is about a part's last client, which needn't be the old QEMU.
Each time a real `qemu-io` at n0 came to reach n1, the destination, and was let in. n0 was then detached by force, a plain `migrate` to n2 went ahead, and the old client's next write landed on what had been saved through n2. Each of these did so in three runs of three:

- n0 was restarted on another NBD address and n1 took the old one, after one `qemu-img info` through n0. Without that look the old client was refused.
- The same, with a second QEMU connected at n0 instead.
- A relay's address passed from n0 to n1, and n0 wasn't told that its connection was dead. When it was told, the old client was refused.
- n0 was told, but `qemu-img info` then looked through it.

That is new with the question: a build that refuses without asking kept the data in all four. A node that has itself moved shouldn't vouch, which would end the first two. The others need open connections to be judged again when a part is forced out.

The hang is gone. A real guest at a moved source read on while its destination had had no QEMU, had one connected, or had seen it ended or killed. It waited while the destination's node was paused, and went on with it.
After that node's restart it took `migrate --force` to the source, as the guide says. A moved destination served a whole migration, and the third tester's order was still refused.

The audit's narrower excuse accepts nothing that the old one refused, by a reading of both. Its test passes.

The question was then taken out again, and `a_node_that_moves_during_a_migration_does_not_take_another_client_for_the_old_qemu` fails with it. The refusal now says which node to give `migrate`.
The control in `a_node_that_has_a_part_and_then_moves_to_a_forced_out_host_...` had expected the moved node to serve at once. It now checks the refusal, that it doesn't name the detached node, that a `migrate` without `--force` ends it, and every byte.

Another tester ran those four cases again, and the old QEMU was refused and the data kept in each. A client that tried a moving node's new address from before its start was never served, in 24 moves of a source or a destination, four of them with three other nodes paused.
A real NBD guest at a moved source went on within 5 s of a plain `migrate` to it, or of the destination's `detach`. It took `--force` if the destination was dead or had restarted. The guest then migrated, and its files were right. A vhost-user guest never waited.

**The known issue is real, and the `migrate` that ends the refusal is enough to bring it on.** That takes the other node's word, so it needed no `--force`, and the old QEMU got in and overwrote a saved block after the `detach`.
That was so in two runs of two each, with `qemu-img info` as the other client in two ways, and with a dead connection that the node hadn't noticed. Without that `migrate`, or if the node knew that it had lost its client, the data was kept.
It is wider than its sentence says, in two runs of two each: the address may as well pass from the destination to the source, and a `detach` without `--force` ends the refusal with no `migrate`, if another client has come and gone (as in [bug 512](512-qemu-away-for-a-detach.md#attack)).

The changed control no longer asks for service at once, which was the change. It still shows that only a forced `detach` makes `--force` necessary, and still reads every byte, and it now checks the refusal too.
No race was found by reading: a node has its new listing before it serves, and n1's client stays connected for the plain `migrate`. It passed 18 runs of 18 on an overloaded machine, 17 of them on one core.

A tester ran those again, once each, after a client that only looks had stopped vouching ([bug 512](512-qemu-away-for-a-detach.md#attack)). The look alone no longer lets the old QEMU in, by a plain `migrate` or a plain `detach`.
It still overwrote the block if its node had restarted before the look, or hadn't noticed that the connection was dead, whichever way the address passed. So the known issue is true, and a little wider than it need be.
