# Bug 4522: a schedule that can match no disk is accepted, and nothing says that it backs nothing up

Status: open.

Harm: report.

Known issue: **Schedules.** A schedule whose labels match no disk, such as `--label plan=gold --label plan=silver`, is accepted, and neither the runner's log nor an alert says that it backs nothing up. Check `kelpie_schedule_disks` after you add one. No test repeats it.

## How it showed

In an outside test that recreated other systems' bug reports, by a model, in 2 runs of 2. `--label plan=gold,silver` was accepted too. The metrics had no time of an oldest backup and no failing disks, so neither alert could fire.

## Cause

Only read. `Schedule::check` checks only the filter's syntax, and the runner gives no time for no disks. A misspelt label should do the same.

## Fix to try

No fix has been tried. Refuse two values of one key. Have `add` print how many disks match, and the runner log when none does. Add an alert for `kelpie_schedule_disks == 0`, summed over runners.
