# Bug 4537: a schedule that is removed and added again can miss its first run

Status: open.

Harm: error.

Known issue: **Schedules.** If a schedule is removed and added again within its first period, some VMs fail with "that name is taken" until the next period. Give the new schedule another name. No test repeats it.

## How it showed

In an outside test of backups, by a model, in 3 runs of 3. Correcting a new schedule's URL takes just that, since `--replace` refuses to. Which VMs meet it depends on the schedules' random ids.

## Cause

Only read. A snapshot's name has the schedule's name and not its id (`backup/src/schedule/runs.rs`), and both schedules begin at serial 1. `job.rs` takes the refusal for another runner's success.

## Fix to try

No fix has been tried. Put the id in the hash that the name has, or pass over names that are taken.
