# Bug 4510: a gateway-only node with a hung drive and no client never takes on a new era

Status: open.

Harm: stop.

Known issue: **Power cuts.** If the drive of a gateway-only node with no client hangs, and the storage hosts go through a power cut, that node stays `up` but can open no disk, and health stays `degraded`. Start its VMs elsewhere until the drive is mended. No test repeats it.

## How it showed

In an outside test of membership, by a model, in 2 runs of 2, watched for over a minute. `disk attach` there succeeded, and the open failed after 25 s (O14).

## Cause

Only read. The view is withheld until it is stored (`membership/src/spread.rs`), and the data directory is set aside only if the node has clients (`node/src/health/drive_watch.rs`). No client can open without the view, and a gateway-only node never asks to be down. No VM should be able to start at a storage node in that state either.

## Fix to try

No fix has been tried. Always set a gateway-only node's directory aside, and a storage node's when a client is waiting to open.

The fixes of [bug 4204](4204-last-drive-fails-under-health-ok.md) and [bug 4207](4207-idle-log-device-dies-under-health-ok.md) changed that watch. This hasn't been rerun since.
