# Bug 4512: on Linux 6.12, a busy device with a rate limit gets I/O errors when its disk is grown

Status: open.

Harm: stop.

Known issue: **Block devices.** On Linux 6.12, if a mapped disk is grown while over 25 s of requests are queued at its `disk limit`, writes can fail, even with `--outage wait`. Lift the limit before you grow it. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2, with 6 and 10 failed writes, and in 2 of 4 with other queues (R10, B1, B3, C11). The test of [bug 4140](4140-busy-device-fails-as-it-grows.md) has no request that comes after the drain, and [bug 3420](3420-node-dies-as-its-device-grows.md) needs a node to die.

## Cause

The drain lets the requests that it has held back go all at once (`device/src/kernel.rs`). The 25 s timeouts are set next, and the change of size then waits for those requests under netlink's lock. One that is 25 s old ends the connection, no new one can get in, and the rest fail. The kernel's log confirms it.

## Fix to try

No fix has been tried. Keep the queue frozen until the size has been changed, so that no timeout is needed. Or have the node lift the limit for that moment.
