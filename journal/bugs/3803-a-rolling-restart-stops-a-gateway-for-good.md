# Bug 3803: a rolling restart stops a gateway-only node that can't start again

Status: open.

Harm: stop.

Known issue: `kelpie cluster restart` restarts a gateway-only node whose `--data` is on a dead drive. It then can't start, and its VMs wait. Replace the drive first, if `status` warns of one. No test repeats it.

## How it showed

In [an outside test](../pairs-of-faults.md), the status warned "Leave the node running until you have a new drive". `cluster restart` restarted it all the same, and gave up waiting for its return.

## Cause

The command waits only for health `ok`, and a gateway-only node's drive is just a warning.
