# Bug 3802: after a power cut beside a dead log device, the status names no next step

Status: fixed.

## How it showed

In [an outside test](../pairs-of-faults.md), one of six storage nodes had a dead log device, and 8 s later the others were rebooted. Every disk stopped for 100 s, until the device was replaced. A device that hung did the same. `next_step` was null, and the only advice was to leave the node running until there is a new drive. That breaks S13.

`cluster resume` brought every disk back at once. With the node killed instead, the status names that command.

## Cause

The keepers did report that their logs waited for the node. But a resume was advised only for hosts that are off, and this one answered. `log_devices::its_guests_go_on_in_an_era_that_it_cannot_store` cuts the power only once the node is out.

## Fix

The advice to resume, and the choice of a margin, count a running node with a dead or hung log device among the missing (`RollCall::mute`). Advice to remove nodes still leaves it out, since it may have guests.

## Tests

`log_devices::after_a_power_cut_elsewhere_the_next_step_brings_its_disks_back`, with a device that dies, and one that hangs with and without a guest.
