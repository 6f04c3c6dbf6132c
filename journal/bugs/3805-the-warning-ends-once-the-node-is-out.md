# Bug 3805: the status stops saying that a node without its log device serves guests, once that is out

Status: fixed.

## How it showed

In [an outside test](../pairs-of-faults.md) with `--repair-after 5s`, the status at any node, its own too, said only "n5 is out: its drive has stalled or failed". By default that is so from five minutes after the failure, which is when most operators will first look. A restart then [takes its VMs' disks away](3660-no-start-without-the-log-device.md). The guards still held: `member remove --yes`, `accept-loss --yes` and `detach --if-down` were refused.

## Cause

A node that is out isn't asked for its report, and the sentence came from that.

## Fix

The warning for a node that is out for its drive says it, from the epoch alone.

## Tests

`log_devices::the_status_warns_against_a_restart_once_it_is_out_too`.
