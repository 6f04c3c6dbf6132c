# Bug 4528: Proxmox's HA can't recover a guest that has a volume with another id

Status: open.

Harm: stop.

Known issue: **Proxmox, Kubernetes and OpenStack.** If a Proxmox guest has a volume that is named for another id, such as `vm-9999-disk-0` in VM 100, HA can't start it elsewhere after its host has died. Its live migration can be refused too. Name each volume for its own guest. No test repeats it.

## How it showed

In an outside test of what the drivers assume of their platforms, by a model, in 3 runs of 3. It made Proxmox's calls on real nodes. The start was refused with "reserved for a VM on node n4", though that node was marked down.

## Cause

`Access.pm` looks up the guest whose id is in the volume's name, and not the one that is starting. It then finds no configuration here, and claims nothing. By reading, the wrong VM is also asked to reconnect after the disk has grown.

## Fix to try

No fix has been tried. Refuse such a volume at its first start, in words, or find the guest whose configuration has it.
