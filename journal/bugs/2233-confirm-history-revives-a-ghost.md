# Bug 2233: `confirm-history` revives a ghost while the real cluster runs

Status: fixed.

## How it showed

A review suspected it, and the simulator showed it: a superseded node that had been restarted took the command, with three real hosts in reach.

## Cause

The node knew only in memory where it had met the other history, and real hosts don't call a node that they have removed. The nodes that were then told of the command didn't look at all.

## Fix

The addresses are stored in a file, `superseders`, which 0.2.0 ignores. Every node asks there before it is reinstated, and takes the word only from a node of its own era. If that file is lost, the node stays superseded, and the command rests on the operator's check alone.

## Tests

`rivals::a_ghost_that_was_restarted_is_not_confirmed_while_the_real_hosts_run` failed before the fix. The receivers share that code, and have no test of their own.
