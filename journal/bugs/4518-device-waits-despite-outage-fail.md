# Bug 4518: a device with `--outage fail` waits without limit if its node restarts during an outage

Status: open.

Harm: stop.

Known issue: **Block devices.** If a mapped device's node restarts during an outage, its requests wait without limit, even with `--outage fail`. End the outage. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2. The node ran, and a write had no answer after 60 s (S6). Without the restart it failed in time.

## Cause

Only read. The node refuses to open the export, the service tries for ever (`device/src/device.rs`), and the kernel waits ten years for a connection.

## Fix to try

No fix has been tried. Have the node accept the connection of a part that it has served, with the size that it knew, and time its requests as usual.
