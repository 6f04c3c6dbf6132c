# Bug 2455: `member drain` says to start a node that is running

Status: fixed.

## How it showed

In an outside test of operations. A node whose only drive had died was `out`, and its drain exited 3 with "is not up; start it".

## Cause

A status doesn't ask the nodes that are out, and the command took that for silence.

## Fix

It asks the node. If that answers, it waits until health is `ok`, and then names any VMs that are still there. So it also waits for any other repair; `--no-wait` doesn't.

## Tests

`the_drain_of_a_running_node_that_is_out_waits_for_the_repair` fails on the earlier program.
