# Bug 4503: a node whose only drive fails its writes of objects never goes out

Status: open.

Harm: stop.

Known issue: **Hosts and drives.** If a node's only `drive` fails writes of objects and takes others, the node goes down and up about every 24 s, and never goes `out`. Health is `degraded`, and its data stays at two copies. Stop the node, so that its data is re-copied, and replace the drive. No test repeats it.

## How it showed

In an outside test of repair, by a model, in 3 runs of 3, one of which was watched for 11 minutes. The drive failed writes to `store-data-*` beside a guest that wrote (O7, S13). One that failed every write was repaired after 80 s.

## Cause

The log confirms the reopening, and the rest was only read. `tend` (`drives/src/opening.rs`) reopens a failed last drive after 5 s, however often it has failed. Its probes pass, so the node comes up until the next write-back. `Downtime::follow` starts the wait for `out` afresh at each fall, and its penalty for flapping is at most 20 s.

## Fix to try

No fix has been tried. Double the pause before each reopening, beyond `repair-after`, or leave the drive `failed` after the second time. Or count a flapping node's wait from its first fall.

The fix of [bug 4204](4204-last-drive-fails-under-health-ok.md) changed how a last drive is judged. This hasn't been rerun since.
