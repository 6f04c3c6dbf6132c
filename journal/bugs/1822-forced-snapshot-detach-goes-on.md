# Bug 1822: `detach --force` of a snapshot succeeds, and its guest goes on reading

Status: fixed.

## How it showed

An outside test of clients and connectors found it. The guest read new blocks 5 s later.

## Cause

Only the listener was closed.

## Fix

Closing a socket sets a flag that its connections' reads look at first, and each second while they wait.

## Tests

`a_forced_detach_of_a_snapshot_ends_its_open_connections` fails without the fix. The script that first showed the bug no longer does.
