# Bug 4535: disks that are attached together for hot-plugging make libvirt's hook refuse a sound restore

Status: open.

Harm: error.

Known issue: **Running, saving and migrating VMs.** If several disks are attached at once for one running domain, libvirt's hook can later refuse its restore, saying that a disk "isn't the disk that this guest is known to have had". Its first advice discards the saved memory. Attach such disks one at a time. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2. With the commands in turn, the restore worked.

## Cause

Only read. `kelpie/src/libvirt/mod.rs` and `run.rs` read, change and write the run's marks with no lock. `name_soon` can also overwrite the mark of a disk that is attached just after a start.

## Fix to try

No fix has been tried. Take a lock for each domain, as `grow` does.

The fix of [bug 4335](4335-new-vms-user-reaches-old-sockets.md) changed what the hook notes for a plugged disk. This hasn't been rerun since.
