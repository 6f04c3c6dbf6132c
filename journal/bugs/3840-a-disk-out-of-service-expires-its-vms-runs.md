# Bug 3840: a disk that is out of service lets its VM's runs expire

Status: open.

Harm: data.

Known issue: If a schedule knows a VM's disks only by their `--owner`, and a runner starts while one of them is out of service, the others are taken without it. Those runs count as whole, so the last backups of the whole VM expire. Give every disk the label `vm`. No test repeats it.

## How it showed

In [an outside check](../outside-schedules.md), with twelve nodes, and a schedule of backups with `--every 3s --keep 9s`. Three nodes were killed, which left the catalog in service and stopped one disk of each of two VMs. Nothing expired until the runner was restarted.

| The VM is known by | Its stopped disk's backups, 50 s later | Its other disk's |
|---|---|---|
| Its owner | `r3-d2`, `r4-d2`, `r5-d2` | `r10-d1`, `r11-d1`, `r12-d1` |
| The label `vm` | `r3-d2`, `r4-d2`, `r5-d2` | The same |

So no run of the first VM was left, just when its owner might need one. That breaks E2 and E3.

## Cause

Unknown is taken for absent. `plan::look` leaves out a disk that doesn't answer, so `group` finds no owner for it, and makes it a VM of its own. `complete_runs` allows for such runs only once the disk is back among the VM's.

## What might mend it

A listing shows that the disk is reserved. While such a disk's owner is unknown, a runner could expire nothing whose `disks` is more than the VM now has. That wasn't tried.
