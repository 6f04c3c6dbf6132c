# Bug 512: a later `migrate` lets in a QEMU that was away for an unforced `detach`

Status: fixed.

## How it ended

[Each part now has a token of its own](../part-tokens.md), which works only at its node and is never given out again. So a later migration's destination has another export than the QEMU that was away, and nothing depends on how a client left.

The expected failures were `a_destination_that_hung_up_before_its_first_write_is_not_let_in_by_a_later_migration` and what is now the last case of `no_visitor_vouches_for_a_qemu_that_was_cut_off`.

The rest of this page is from before that. The code that it describes has gone, with all that it says is left, and none of its tests is still expected to fail.

## How it showed

The developer who fixed [bug 511](511-detached-qemu-returns.md) found it by reading, and the tests below show it. It is that bug's schedule, but n0 is back before the `detach`, which then needs no `--force`.
It takes an operator who runs the VM at n1 without having stopped the QEMU at n0. Had that QEMU reconnected before the `detach`, it would have been served by right.

## Cause

An unforced `detach` checks only that the node has no client. That is also so while a QEMU waits for its next try.

## Fix

At a reservation's socket, that `detach` now shuts out any living process that hadn't given the disk up in good order, even from the same export.

A client that gives the export's name, as over TCP, looks just like the new destination, so only a refusal of the `migrate` can keep it out. A node now remembers whether each part's last client ended its connection itself (`gateway/disk/reserved/last_clients.rs`).
If it didn't, or the node has restarted since the part was granted and has had no client since, the `detach` goes ahead but is logged as forced. A later `migrate` there then needs `--force`, as in bug 511.
A vhost-user device isn't counted as a client here, since the log refuses an old one. Nor does a restart count against a part with a vhost-user socket, once the reservation has served a device.

A client that closes or resets its connection without NBD's disconnect request may be a QEMU that was killed, or one that will reconnect. So only that request counts as leaving, with one exception:
the second part of a migration, if the log has no write from it and its last connection sent none. That is how QEMU ends when a migration is cancelled.
A client that has sent no write may be a tool, so its leaving doesn't end the doubt that an earlier one left with the same process.

## What is left

That exception. A destination whose guest has run, and whose first write is the one that is waiting, looks like a cancelled one.

Taking only the disconnect request as a goodbye everywhere was tried twice, the second time against QEMU 7.2.22 with a tap on its connection. Each case was followed by a plain `detach`, and a plain `migrate` to that node:

| The QEMU | ends | Disconnect request | `migrate` under that rule |
|---|---|---|---|
| a source, after its migration | by `quit` or SIGTERM | sent | goes ahead |
| a destination that is waiting | by `quit` or SIGTERM | sent | goes ahead |
| a destination that is being sent memory | by SIGTERM | sent | goes ahead |
| a destination, after `migrate_cancel` | by itself, with "load of migration failed" | **not sent** | **refused** |

So a cancelled migration couldn't be repeated without `--force`, though no node had failed and nobody had killed anything.
That refuses ordinary work, for which the interface has no `--force`, so it was taken out. The node sees the same bytes as from a QEMU that will reconnect.

The same is left if another client with the export's name comes and goes between two tries, and it writes or the node has restarted. Then it looks just like the VM that came back and left.
Doubting one that only reads after a restart would refuse every VM that has only read since its node's upgrade, so that wasn't built. By reading, it is also left if an NBD QEMU gives the export's name at a part that has a vhost-user socket, and that node restarts.

## Cost

- A process that is shut out of a socket needs a new path, or the export's name.
- Availability: if a node restarts during a migration, and is detached before a client has come and gone there, migrating to it again needs `--force`, even if it never had a client.
- Availability: if an NBD QEMU is killed with SIGKILL or crashes, at a migration's source or at a destination that has written, migrating back to that node needs `--force`. So does any other client that leaves without the disconnect request.
- Availability: so does repeating a cancelled migration back to a node that was never detached after the guest left it, which an attack found. The guide's steps detach it.
- Availability: so does a VM whose connection was cut, and that has come back but only read since.
- A node keeps a few dozen bytes for each reserved disk that it has served since it started.
- Format and protocol: a part has its node's life, and `HasClient` has five answers.

## Tests

`a_qemu_that_was_between_two_tries_for_a_detach_is_not_let_in_by_a_later_migration` was the expected failure. It and `a_migration_needs_force_only_if_that_node_was_detached_without_seeing_its_client_leave` fail without the fix.
`a_process_that_was_away_from_its_socket_for_a_detach_is_not_let_in_by_a_later_migration` now checks the refusal too, and that the socket shuts the process out even after `--force`.
The audit's scheduler tries each migration without `--force`, and adds it only after this refusal. The checker blames the refusal, during faults too, unless each node that it names was detached by force,
was disturbed while it had its part, or had a last client that didn't disconnect (`a_migration_needs_force_only_if_the_named_nodes_vm_may_have_been_cut_off`).

`a_qemu_that_closed_its_connection_to_make_another_is_not_let_in_by_a_later_migration` was the next expected failure, and `a_hang_up_counts_as_leaving_only_at_a_destination_that_has_never_written` has the rule.
`an_nbd_qemu_that_was_away_for_a_detach_is_kept_out_though_its_reservation_has_served_a_device` failed while every such reservation was left out.
The real guests' migrations over NBD now end their source with SIGTERM, as libvirt does, and no longer with SIGKILL. They still give no `--force`: when abandoned at any step, or there and back.

`a_destination_that_hung_up_before_its_first_write_is_not_let_in_by_a_later_migration` shows what is left, and is expected to fail.

## Attack

This was before a hang-up was told from the disconnect request. A tester ended a destination's client in seven ways, three times each over TCP and at a socket: it never came, only asked for the export's details, quit, or was QEMU's `qemu-img bench` and was killed amid small or large reads or writes. No later `migrate` needed `--force`.
It did, rightly, after the client's link was cut until the node gave it up, which was run once. TLS and a restart of the node weren't tried. The mark that this fix leaves can, by reading, be cleared wrongly as in [bug 570](570-forced-out-host-renamed.md#attack).

The changed tests were only read. The audit is less strict: it now forces every migration that follows any `detach`, even an orderly one, so it wouldn't see one being refused wrongly. The others are as strict or stricter.

A tester attacked the rule for a hang-up with a real `qemu-io`, whose connection a proxy closed or reset, on disks of both cache modes. The plain `migrate` was refused, and the data kept, in all 20 runs with a source, or a destination that had written or trimmed, even on an earlier connection.
The four runs with a destination that had only read were overwritten, as is said above. So were all 24 before the fix.
A real guest, over TCP and at a socket, needed no `--force` to migrate there and back, after two cancellations in a row, after a migration that was given up at its end, or back to a node that had been restarted.

**One flow without any fault is newly refused.** A guest migrated from n0 to n1, n0's QEMU was ended with SIGTERM, and n0 was left attached. A migration back was cancelled, and n0 detached. The next `migrate` to n0 needed `--force`, in two runs of two.
That destination is the first part, and an earlier QEMU wrote there, so the exception doesn't cover it. It went ahead before the fix, and if n0 was detached in between, as the guide has it.

The changed tests were only read. The real guests' tests cover less: no NBD source is killed with SIGKILL any more. One case could still do that, expect the plain `migrate` back to be refused, force it, and check the files.
The RAM disk counted a hang-up as a goodbye. It now counts them apart, and the NBD server's `only_the_disconnect_request_is_a_goodbye` checks both. The test in `predecessors.rs` is stricter than it was.

A tester showed the case with another client, which had only been read, and which the known issue doesn't name. A source's `qemu-io` was cut off over TCP, and `qemu-img info` looked at the export through its node.
A block was saved at the destination. A plain `detach` and a plain `migrate` back both went ahead, and **the old QEMU overwrote that block**, in two runs of two. Without the look the `migrate` was refused, and the data kept.

That case is fixed: `a_tool_that_only_looks_does_not_vouch_for_a_qemu_that_was_cut_off` fails without it. `a_tool_that_only_looks_does_not_vouch_for_a_qemu_that_a_restart_cut_off` is expected to fail.
The audit's excuse follows the rule: it asks whether the part's last writer and all later clients disconnected, and not only the last.

Another tester ran that case again, and the `migrate` was refused and the data kept, in two runs of two. So it was after `qemu-img convert` or `map`, a read and a flush, a visitor that hung up and then one that left, a write beyond the end,
a look before the migration, and a repeated `attach` or `migrate`, even after a restart. It held too for an old QEMU that had only read. Each was run once. All three cases of the known issue overwrote the block, as it says.
It doesn't name the last case of "What is left", which wasn't run. A real guest needed no `--force` there and back by the guide's steps, over TCP or at a socket, with up to three cancellations, whether or not it wrote.
Nor did 60 migrations after clients that sent their disconnect request and closed at once, nor an opening that was refused as busy, or given up in an outage.

**One more flow without any fault is newly refused.** A migration to n1 was cancelled, and repeated with n1 left attached. The guest only read there, and migrated back, and n1's QEMU was ended with SIGTERM.
The next `migrate` to n1 needed `--force`, in three runs of three, over TCP and at a socket, and in none of three before. The cancelled QEMU's hang-up now outlasts the goodbye, and by then n1 is the first part.
One write at n1 avoids it, and so does the `detach` that the guide has after a cancellation. Nothing is lost. [Bug 767](767-migrating-back-needs-force.md)'s known issue names neither this, nor a VM that was cut off and has only read since, which was refused in one run of one. Its killed source and its restart behaved as it says.

The audit's change was read. It excuses all that it did before, and every history that the new rule refuses, so it adds no wrong accusation. Three trials with reserved disks over NBD passed.
It is a little looser than the rule: an attach that never opened the disk counts as a client that was cut off, even if one that only read has left in good order since. So does a destination's harmless hang-up. A write that failed clears the doubt at the node, but not in the audit.
No case was added to its test, so nothing checks that a reader doesn't clear the doubt, or that a writer does.

`only_a_client_that_writes_makes_up_for_one_that_was_cut_off` now checks the audit's rule.
