# Bug 3802: after a power cut beside a dead log device, the status names no next step

Status: open.

Harm: stop.

Known issue: If the other hosts lose power while one runs on without its log device, disks wait for `kelpie cluster resume`, and `status` doesn't say so. Run that, or replace the device. No data is lost. No test repeats it.

## How it showed

In [an outside test](../pairs-of-faults.md), one of six storage nodes had a dead log device, and 8 s later the others were rebooted. Every disk stopped for 100 s, until the device was replaced. A device that hung did the same. `next_step` was null, and the only advice was to leave the node running until there is a new drive. That breaks S13.

`cluster resume` brought every disk back at once. With the node killed instead, the status names that command.

## Cause

Not traced. The node answers requests for its report, so it seemingly isn't counted among those that disks wait for. `log_devices::its_guests_go_on_in_an_era_that_it_cannot_store` cuts the power only once the node is out.
