# Bug 4521: after a store has filled once, unfinished backups keep it full

Status: open.

Harm: stop.

Known issue: **Schedules.** Once a schedule's store has filled, its unfinished backups can keep it full, so that no later backup is made. Run `kelpie backup prune --unfinished`. No test repeats it.

## How it showed

In an outside test of backups, by a model, in 3 runs of 3. A guest wrote more than the store could take, and trimmed it again. No backup was made in the next 30 periods, and 32 of the store's 40 MiB belonged to backups of snapshots that the schedule had deleted (E4).

## Cause

Only read. `abandon_outdated` runs only after a backup has succeeded (`backup/src/create.rs`), and `expire_backups` gives nothing up.

## Fix to try

No fix has been tried. Give up the increments of deleted snapshots before sending, and collect them.
