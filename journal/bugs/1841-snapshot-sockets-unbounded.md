# Bug 1841: snapshots' sockets have no limit

Status: fixed.

## How it showed

An outside test of the API attached one snapshot at ever more paths, until the node had no descriptors left, and another customer's VM couldn't connect.

## Cause

Only reservations' sockets were counted.

## Fix

A node serves snapshots at 1,024 sockets, besides its 1,024 for reservations. A token with a prefix gets one more of either kind only while its prefix has fewer than are left. That goes by the disks' names, since sockets outlast restarts and tokens. A `vm-host` token with no prefix may take all, as it runs all its host's VMs.

A snapshot's socket belongs to the token that last asked for it, unless the secret has. The file `socket-grants` keeps that across restarts. Once the token has ended and no VM has the socket, it is closed.

Both need format 11, since a node of 0.2.0 isn't told who asks. A socket that came with a migrating VM, or whose node has lost its folder since, has no owner, and stays until it is detached. So does one whose disk has been renamed out of the prefix.

## Tests

`a_snapshots_socket_ends_with_its_token_once_no_vm_has_it_even_after_a_restart` didn't pass without the fix. `a_customer_gets_half_of_a_nodes_sockets_of_each_kind` and `a_node_serves_snapshots_at_only_so_many_sockets_and_a_detach_makes_room` weren't run without it.
The outside test's script uses one ticket for all, which [is now judged](1837-late-snapshot-detach.md).
