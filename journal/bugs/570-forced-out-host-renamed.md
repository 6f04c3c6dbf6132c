# Bug 570: a host that was detached by force gets its old QEMU back in under another name

Status: fixed.

## How it showed

An attack on [bug 511](511-detached-qemu-returns.md)'s fix found it. n0 died and was detached by force, with its QEMU left trying to reconnect. Its host came back as another node, at the same NBD address.
`migrate` to that node needed no `--force`, and the old QEMU's write landed on saved data.

## Cause

The reservation remembered a node's name, but a QEMU reconnects to an address or a path. No epoch has those.

## Fix

Each member has the epoch since which its name has had its address, and each part the epoch in which it was granted. A node that has joined or moved since a part was granted may be on that part's host.
So if that part was ended by force, `migrate` to such a node is refused too. The refusal names the old nodes, and `--force` clears the marks of just those.

Refusing only while the old name is no member wouldn't do: the host can join under a new name while its old one is still listed, as the test does.

The cluster can't see an NBD address pass to a node that keeps its own name and address, by `--nbd` alone or as a floating IP address. Stop the old QEMUs before you do that.

## Cost

- Availability: after `detach --force`, the first migration of that reservation to a node that is newer than the ended part needs `--force`, even if it is another host.
- Format and protocol: one more field in a member, and a node's listing in `attach`, `migrate` and each part. `ForcedOut` names several nodes.

## Tests

`a_host_that_was_detached_by_force_gets_no_part_unasked_under_another_name` fails without the fix, with the old write on the disk. It has a new node with the old one removed, the same with the old one listed, and a member that moves there.
Bug 511's test is its control: an older node needs no `--force`.

The audit's scheduler now adds `--force` to every migration that follows a forced `detach`, since it may have added nodes.
