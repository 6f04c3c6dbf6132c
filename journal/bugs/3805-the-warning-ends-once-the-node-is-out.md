# Bug 3805: the status stops saying that a node without its log device serves guests, once that is out

Status: open.

Harm: report.

Known issue: Once a node without its log device is `out`, `status` no longer says that it still serves its guests and mustn't be restarted. Take a node that is out for its drive to be one. No test repeats it.

## How it showed

In [an outside test](../pairs-of-faults.md) with `--repair-after 5s`, the status at any node, its own too, said only "n5 is out: its drive has stalled or failed". By default that is so from five minutes after the failure, which is when most operators will first look. A restart then [takes its VMs' disks away](3660-no-start-without-the-log-device.md). The guards still held: `member remove --yes`, `accept-loss --yes` and `detach --if-down` were refused.

## Cause

Not traced. The problems of a node that is out are seemingly left out of the status.
