# Bug 2074: two runs of `cluster restart` at once stopped a host that couldn't be spared

Status: fixed.

## How it showed

An outside test of the operator's tools, on four hosts, with one run's command 15 s late. A guest got an I/O error.

## Cause

Both runs relied on one node's maintenance. The quick one ended it and went on to the next host, and the slow one then stopped the first.

## Fix

A run restarts only nodes whose maintenance it began. It gives that command as of an epoch in which the node had none, so of two such commands one is superseded.

A node that is in maintenance already is now waited for, with the command that ends it. Maintenance still has no owner in the epoch. So a run whose own command had an unknown outcome takes the maintenance that it then finds for its own, which is wrong only if another run asked for the same node in that moment.

## Tests

`a_node_that_somebody_else_has_in_maintenance_is_restarted_only_once_that_has_ended`, which failed before. The script that first showed it no longer does.
