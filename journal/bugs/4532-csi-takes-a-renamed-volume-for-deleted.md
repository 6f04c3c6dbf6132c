# Bug 4532: CSI says that it has released and deleted a volume that was renamed out of its prefix

Status: open.

Harm: report.

Known issue: **Proxmox, Kubernetes and OpenStack.** If a Kubernetes volume's disk is renamed out of the driver's prefix, the driver reports it released and deleted, though it is still there, and reserved. Rename such disks only within the prefix. No test repeats it.

## How it showed

In an outside test of a hosting company's work, by a model, in 2 runs of 2. `ControllerUnpublishVolume` and `DeleteVolume` both succeeded (K1).

## Cause

Only read. `VolumeId::find` (`csi/src/volume.rs`) takes absence from a listing, which its token confines, for deletion.

## Fix to try

No fix has been tried. Add a call that tells a token whether an id is dead, and nothing more.
