# Bug 4531: `detach --owner` and `unmap` don't call off an earlier `attach` or `map`

Status: open.

Harm: error.

Known issue: **Running, saving and migrating VMs.** If an `attach` or `map` is held up, and its caller gives up and runs `detach --owner` or `unmap`, the late call can still reserve the disk. Starts elsewhere are then refused. Run a plain `disk detach`, or `unmap` again. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2 for each command (B6). A plain `detach` does call it off. libvirt's hook releases a failed start in this way.

## Cause

Only read. `client/src/steps.rs` and `node/src/access/devices.rs` send no detach if there is no part yet.

## Fix to try

No fix has been tried. Send the detach also when the disk has no part at that node. The ticket is older than the look, so it ends no later one.
