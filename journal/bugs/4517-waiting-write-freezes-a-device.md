# Bug 4517: on full drives, one waiting write stops all of a device's reads once its disk is grown or its node restarts

Status: open.

Harm: stop.

Known issue: **Full drives.** While a write to a mapped device with `--outage wait` waits for room, growing its disk or restarting its node stops the device's reads too, for as long as the drives are full. Make room first. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2 for each trigger. Only 128 KiB were waiting, where [bug 2661](2661-read-waits-behind-its-own-writes.md) needs 8 MiB, and reads worked until then (S18, B1).

## Cause

Only read, though it fits that the device never grew. Growth and a restart both freeze the kernel's queue until every open request has ended (`device/src/kernel.rs`, `device.rs`), and that write doesn't end. The freeze also holds trims, which would make room.

## Fix to try

No fix has been tried. Don't grow while a request is old, and don't drain on kernels that need no timeouts. For a restart, freeze only until the open requests have been sent again. A relay for devices would end both.
