# Bug 4536: a hot-plugged disk stays reserved if its domain has no other disk of Kelpie's

Status: open.

Harm: error.

Known issue: **Running, saving and migrating VMs.** If a libvirt domain's only disk of Kelpie's was hot-plugged and then unplugged, it can stay reserved after the domain stops, and can't be deleted or used elsewhere. Run `kelpie disk detach`. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2. The manual says that the hook also detaches disks that were unplugged.

## Cause

Only read. In 0.4.0 the hook knows only the sockets of the start, and those in the last XML (`kelpie/src/libvirt/mod.rs`). A plugged disk in another folder than the rest should do the same.

## Fix to try

No fix has been tried. Have `prepare_to_plug` add the socket to the note `Running`.

The fix of [bug 4335](4335-new-vms-user-reaches-old-sockets.md) has since put plugged sockets in that note, for another reason, and may have ended this. It hasn't been rerun since.
