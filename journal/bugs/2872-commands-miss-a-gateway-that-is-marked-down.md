# Bug 2872: commands don't reach a gateway that is marked down and serves by way of one host

Status: fixed.

## How it showed

In an outside test of partial cuts, on five nodes. A gateway reached only the first other keeper of its disk's log. At any node that it didn't reach, `attach --force`, `snapshot create`, `disk show`, `disk clone` and a snapshot's `disk url` failed after 25 s.

## Cause

The caller went back and forth between that keeper, which left the log to the gateway, and the gateway. It had no way to that one, since no detour is sought to a node that is marked down.

## Fix

When a keeper has just said "not me", and the writer is marked down and can't be called, the caller tries it by way of the log's keepers (`log/src/owner.rs`). If the writer is dead, each such round costs a look at the keepers and up to half a second.

Only thought about: trying the other keepers in turn, each of which would take the log from a running guest. And relays drawn at random, which in a large cluster would seldom include the one that works.

## Tests

`partial_cuts::commands_reach_a_gateway_that_is_marked_down_by_way_of_its_keepers`. Without the fix its forced attach takes 5.4 s, against a limit of 5; it doesn't show the failure after 25 s. The script that first showed the bug passed 3 runs of 3, with each command in 1.0 to 3.3 s.
