# Bug 3841: a schedule takes one run twice, and keeps a part of each

Status: open.

Harm: data.

Known issue: If two runners' clocks are periods apart, a schedule can take the same `run` at two instants, and then keep one disk's backup from each. Those restore to a state that the VM never had. Restore together only backups whose `created` is the same too. No test repeats it.

## How it showed

In [an outside check](../outside-schedules.md), one of 295 kept runs wasn't of one instant. These steps repeated it twice in two tries, on a VM of two disks with `--every 8s --keep 16s,2x1h --to URL`:

1. Runner A takes a run, and is killed once it has backed up the first disk.
2. Runner B, whose clock is two hours ahead, takes and backs up its own, and deletes A's snapshots.
3. A starts again within the period. It takes a run with the same period, serial and count of disks, and backs both disks up.
4. Two periods later, the first disk keeps its backup from step 1 as the hour's first, and its backup from step 3 is pruned.

The two backups that were left with that `run` ended at the guest's writes 608 and 845. That breaks E2 and E3.

## Cause

A name is taken for an identity. Only a snapshot that still exists keeps a `Run` from being used again, and both `complete_runs` and the manual take backups with equal ones to be of one instant.

By reading, right clocks would do if a runner were paused for over a period between its listing and its snapshots. That didn't happen in 25 pauses.

## What might mend it

Something of the group's own in each backup's `run`, such as the `created` that its snapshots share. That wasn't tried.
