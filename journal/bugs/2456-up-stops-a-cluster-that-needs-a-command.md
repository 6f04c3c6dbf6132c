# Bug 2456: `kelpie up` stops a cluster that is waiting for a command

Status: fixed.

## How it showed

From a tester's reading. If the cluster needs `accept-loss`, `up` says so after 90 s, and stops the nodes that could take it.

## Cause

Every failure of `up` undid the start.

## Fix

An old cluster's nodes are left running. With `--detach` it exits 3. In the foreground it says what it is waiting for, and waits on.

## Tests

None in CI, since it takes 90 s. It was run by hand twice, with three of five folders emptied, and exited 3 with the nodes running. Once `accept-loss` then led to `ok`, and the disk read back whole. The other run is [a lead](../leads.md).
