# Bug 1841: snapshots' sockets have no limit

Status: partly fixed.

Harm: stop.

Known issue: One customer can take all 1,024 of a node's sockets for snapshots, or for reservations, and revoking its token closes none. `kelpie disk detach NAME[@SNAP] --node NODE` frees them.

## How it showed

An outside test of the API attached one snapshot at ever more paths, until the node had no descriptors left, and another customer's VM couldn't connect.

## Cause

Only reservations' sockets were counted.

## Fix

A node serves snapshots at 1,024 sockets, besides its 1,024 for reservations. Neither is shared out among tenants, and a revocation closes none. Sockets outlast restarts, and nothing stored says which token asked for one.

## Tests

`a_node_serves_snapshots_at_only_so_many_sockets_and_a_detach_makes_room`. It wasn't run without the fix. The outside test's script uses one ticket for all, which [is now judged](1837-late-snapshot-detach.md). A copy that takes one for each got 1,024 sockets, and the other VM was served. `one_customers_snapshot_leaves_sockets_for_anothers` is expected to fail.
