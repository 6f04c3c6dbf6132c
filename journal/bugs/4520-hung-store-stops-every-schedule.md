# Bug 4520: one store that hangs stops every schedule

Status: open.

Harm: stop.

Known issue: **Schedules.** If a store's mount hangs, or an S3 server with eight or more VMs stops answering, a runner takes no runs for its other schedules either. It logs nothing, and counts no failing disks. Alert on the age of the oldest backup, and mend the store. No test repeats it.

## How it showed

In an outside test of backups, by a model, in 3 runs of 3 for each kind of store. A schedule with no store took no run in 20 periods (E4). With a directory, the runner also ignored SIGTERM.

## Cause

Only read. `open_store` makes, resolves and syncs directories on the runner's only thread (`backup/src/location.rs`). And all schedules share `--jobs`, whose slots fill with jobs that wait 300 s for each try of a request. A store counts as down only once the listing's own request has failed.

## Fix to try

No fix has been tried. Open stores on a worker. Give each store, and the schedules with none, slots of their own. Count a store as down while its check is overdue.

The fix of [bug 4367](4367-bare-mount-point-is-adopted.md) changed how a runner checks a store. This hasn't been rerun since.
