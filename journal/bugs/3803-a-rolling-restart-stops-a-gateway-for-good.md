# Bug 3803: a rolling restart stops a gateway-only node that can't start again

Status: fixed.

## How it showed

In [an outside test](../pairs-of-faults.md), the status warned "Leave the node running until you have a new drive". `cluster restart` restarted it all the same, and gave up waiting for its return.

## Cause

The command waits only for health `ok`, and a gateway-only node's drive is just a warning.

## Fix

Maintenance is refused for a gateway-only node that is up and reports a dead or hung drive. A rolling restart begins with that for each node, so it stops there and says why. An idle node takes up to 24 s to notice its drive, and a restart in that time still goes ahead.

## Tests

`log_devices::a_gateway_only_node_that_could_not_start_again_gets_no_maintenance`.
