# Bug 570: a host that was detached by force gets its old QEMU back in under another name

Status: partly fixed.

Known issue: If an NBD QEMU was cut off by `detach --force` and is left running, and its node's NBD address is then given to another member, that QEMU can get back in and overwrite newer data: if that member has a part in the reservation already, or gets one while the cluster still lists it at its old `--listen` address. Stop a host's QEMUs before you reuse its address.

## How it showed

An attack on [bug 511](511-detached-qemu-returns.md)'s fix found it. n0 died and was detached by force, with its QEMU left trying to reconnect. Its host came back as another node, at the same NBD address.
`migrate` to that node needed no `--force`, and the old QEMU's write landed on saved data.

## Cause

The reservation remembered a node's name, but a QEMU reconnects to an address or a path. No epoch has those.

## Fix

Each member has the epoch since which its name has had its address, and each part the epoch in which it was granted. A node that has joined or moved since a part was granted may be on that part's host.
So if that part was ended by force, `migrate` to such a node is refused too. The refusal names the old nodes, and `--force` clears the marks of just those.

Refusing only while the old name is no member wouldn't do: the host can join under a new name while its old one is still listed, as the test does.

## What is left

The rule is applied at the `migrate`, by the epoch of the node that is asked. So it misses a member that moves later, or so shortly before that no epoch says so yet. An early form of the test met that moment once.
Applying it again when the export is opened would cover both, but would stop a VM whose own node has moved until an operator vouched for it. That hasn't been tried.

Nor can the cluster see an NBD address pass to a member that keeps its own name and `--listen` address, by `--nbd` alone or as a floating IP address.

## Cost

- Availability: after `detach --force`, the first migration of that reservation to a node that is newer than the ended part needs `--force`, even if it is another host.
- Format and protocol: one more field in a member, and a node's listing in `attach`, `migrate` and each part. `ForcedOut` names several nodes.

## Tests

`a_host_that_was_detached_by_force_gets_no_part_unasked_under_another_name` fails without the fix, with the old write on the disk. It has a new node with the old one removed, the same with the old one listed, and a member that moves there.
Bug 511's test is its control: an older node needs no `--force`. `a_node_that_has_a_part_and_then_takes_a_forced_out_hosts_address_does_not_let_its_qemu_in` is expected to fail.

The audit's scheduler now adds `--force` to every migration that follows a forced `detach`, since it may have added nodes.

## Attack

A tester found that this fix **lets bug 511 back in, and saved data is overwritten.** n0 died and was detached by force, with a real `qemu-io` left trying to reconnect. A new node joined at another address, and `migrate` to it was refused, because of a QEMU "on the destination's host".
There was none on that host, so `--force` was given, which cleared n0's mark. A later `migrate` to n0 then needed no `--force`, and the old write landed on newer data, in two runs of two.
That `migrate` was refused, and the data kept, with the programs from before this fix, and when the first migration was to an older node.

The rule's own cases, in which the NBD address changes hands, were only read. So were the changed tests. The audit's scheduler is less strict, as is said above, and the rest are not.
