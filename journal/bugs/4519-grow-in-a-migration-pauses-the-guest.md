# Bug 4519: `kelpie libvirt grow` during a migration leaves an NBD guest paused

Status: open.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** If you run `kelpie libvirt grow` on an NBD disk while its domain migrates, the guest stays paused while the rest of its memory is copied. The command exits 3 after 30 s, and doesn't say so. Grow disks only between migrations. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2. The manual says that the guest is paused briefly.

## Cause

`kelpie/src/libvirt/grow.rs` suspends the domain before the node refuses the hang-up. libvirt allows `suspend` in a migration, but not `resume`, as its "cannot acquire state change lock" confirms. By reading, a `blockresize` that can't succeed also keeps the guest paused, for 30 s.

## Fix to try

No fix has been tried. Refuse before the pause if `domjobinfo` shows a job, or the reservation has two parts. If `resume` fails, say so, and keep trying.
