# Bug 4525: after one failed mount, a Kubernetes volume can't leave its host or be deleted

Status: open.

Harm: stop.

Known issue: **Proxmox, Kubernetes and OpenStack.** If a Kubernetes volume fails to mount, as with a mistyped option, and its pod is then deleted, the disk stays mapped at that host. It can't be used elsewhere, or deleted. Run `kelpie disk unmap` there. No test repeats it.

## How it showed

In an outside test of what the drivers assume of their platforms, by a model, in 3 runs of 3. It made the kubelet's calls on real nodes, with no kubelet. `ControllerUnpublishVolume` was refused each time with "the disk has a client", though nothing was mounted (K1).

## Cause

`NodeStageVolume` maps the disk, and every later error leaves it mapped and returns a final code (`csi/src/node.rs`). By its source, the kubelet takes that for "not staged", and never unstages. By reading, `disk detach --force` is no way out: it leaves an ended device, at which every later staging on that host fails.

## Fix to try

No fix has been tried. Before a final error, undo this call's mount and map, and answer `UNAVAILABLE` or `ABORTED` if that fails. Unmap an ended device before mapping.

The fix of [bug 4360](4360-csi-formats-for-a-files-contents.md) changed staging. This hasn't been rerun since.
