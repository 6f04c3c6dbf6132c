# Bug 3842: a stopped VM's disks are taken at different times, under one run

Status: open.

Harm: data.

Known issue: While a VM that a schedule knows only by its `--owner` is stopped, its disks are taken at different moments, and usually get the same `run`. If it ran in between, they restore to a state that it never had. Give every disk the label `vm`. No test repeats it.

## How it showed

In [an outside check](../outside-schedules.md), with one runner, right clocks and no fault. Four VMs of two disks had a schedule of backups with `--every 20s`. Every 4 to 9 s each attached its disks with `--owner`, wrote to them in turn, and detached them.

Each VM's backups with the same `run` were then restored, as the manual says. Of 13 pairs, 3 weren't of one instant. Each such `run` had `"disks": 1`, which is the only sign beside `created`. That breaks E2.

## Cause

A disk that isn't reserved has no owner, so it is a VM of its own, with its own moment in the period. A `Run` has nothing that says which disks it is of, and siblings count the same serials.

By reading, `complete_runs` counts such a pair as a run of the whole VM once that is reserved again. Two VMs' runs are often equal too, so the same would hold for a disk that moves between them.

## What might mend it

The mend of [bug 3841](3841-one-run-taken-twice.md) would tell such runs apart. Taking the disks together needs an owner that outlasts the reservation. Neither was tried.
