# Knowing what a migrating or restored domain had

**The problem.** Bugs 1040, 1801 to 1804 and 1990. libvirt's hook was given only XML, with names and a UUID, and acted on those.

## What libvirt gives

Its manual of hooks and the calls' places in its source were read. Each row was then seen under libvirt 9.0, with a hook that only logged.

| Fact | So |
|---|---|
| No hook runs at a source before it has left, and `start` can't change the XML. | A boot can put no proof in the XML by itself. |
| During the destination's `start`, `virsh --readonly domjobinfo` at the source shows an outgoing migration, peer to peer too. | The source can be asked. |
| A `virsh metadata` that `started` leaves running takes effect once the start is over. | A boot can be given an id a moment later. |
| libvirt's file of a domain's status has the job and its flags, at `started` and still at `stopped`. | The hook can tell a save, and a copy of storage. |
| A destination may give a disk another alias, and the source's mirror then can't find it. | A copy can be stopped for one disk. |

## An arrival

| Option | |
|---|---|
| Put the parts' tokens in the live metadata | Only thought about. VMs of 0.2.0 and hot-plugged disks would have none, and an offline migration would carry them. |
| Match a part by its socket's path and owner | Kept for nodes of 0.2.0, until 0.4.0. It can't tell a replaced VM, and no log knows of snapshots. |
| **Ask the source's node, which asks its libvirt** | Built. The answer is both the source's consent and the ids. The node that a name points to is asked first, and then all. |

The call stores nothing, so it goes to any node whose release has it, before `cluster upgrade` too. A VM that began under bc661c56, with both protocols and a snapshot, migrated seven times through an upgrade: with the new hook at either end, the new node at either end, both, and format 11.
Nodes without root also migrated a domain, and one that has only a snapshot. That was with no polkit, whose default lets any user look.

## A restore

Release 0.4.0 [deleted the record](restores-and-second-parts.md), and took the first option for all but a PC over vhost-user.

| Option | |
|---|---|
| Refuse every NBD restore | Only thought about. It ends `managedsave`. |
| Rename the run at libvirt's events | Tried. It [loses the race](bugs/1995-older-image-passes.md) with the next save. |
| Record versions at each release | Only thought about. An old image would pass after a later run. |
| Keep the record in the disk's log | Only thought about. Any host could then restore, but it needs a new layout of checkpoints, and snapshots have no part to keep it in. |
| **Record the run's id and the versions at a save, on that host** | Built. Another host needs a copy of one file. |

## A copy of storage

| Option | |
|---|---|
| Refuse the flag | Kept for aliases that can't change. Alone, it would strand every VM that also has a local disk. |
| Hold the destination's writes until the source is detached | Only thought about. A mirror would fail only after 25 s, and never under `--outage wait`. |
| **Change the alias** | Built. It needs nothing of any node. |
