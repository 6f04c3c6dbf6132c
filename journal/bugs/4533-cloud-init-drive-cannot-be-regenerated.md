# Bug 4533: a running Proxmox VM's cloud-init drive can't be regenerated

Status: open.

Harm: error.

Known issue: **Proxmox, Kubernetes and OpenStack.** Regenerating a running Proxmox VM's cloud-init drive fails with "the disk has a client", and the VM keeps the old image. `qm remote-migrate --online` can be refused in the same way. Stop the VM first, or keep that drive on another storage. No test repeats it.

## How it showed

In an outside test of what the drivers assume of their platforms, by a model, in 3 runs of 3. It made Proxmox's calls on real nodes, in the order that its source has. The refused export was seen once.

## Cause

Proxmox writes the volume with `qemu-img` while QEMU has it open, and changes the medium afterwards. `KelpiePlugin.pm` gives both the same socket, which takes one client.

## Fix to try

No fix has been tried. Export a volume that is in use from a snapshot. For regenerating, see whether QEMU can be given a snapshot of that volume, or else refuse cloud-init volumes on this storage.
