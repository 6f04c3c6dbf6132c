# libvirt's hook

**The problem.** A VM took a `kelpie` command for each start and stop, and two for each migration, for each of its disks. A forgotten `detach` blocked the next start.

## How a domain names its disks

| Option | |
|---|---|
| The disk is named after the domain | A prototype of twelve lines did that. It allows one disk. |
| A list in `<metadata>` | Only thought about. It says everything twice, and `virsh attach-disk` wouldn't keep it up. |
| **The socket is `NAME.kelpie`** | Built. Domains that are managed by hand have other names, so installing the hook changes nothing for them. The cost is that a name must fit in a socket's path. |

## An arrival, or a second start?

The first must get `disk migrate`, and the second a refusal. If a second start passed for an arrival, its first write would end the running VM's part.
libvirt makes the same calls for both, except that `migrate` comes first for an arrival.

- The prototype left a file at `migrate`. But libvirt can give up after that and call nothing more, so the next start would find the file.
- So `migrate` also puts a random id in the XML, and the start must have that id.
- That still isn't enough for `virsh migrate --offline`, which calls `migrate` and keeps the XML as the definition. So an id that is in the stored definition doesn't count. The test has this case.

Nor was that enough, and the source is [now asked](arrivals-and-restores.md).

A repeated `attach` also succeeds at a part that a failed migration has left. So a start is refused whenever the reservation has a live part elsewhere.

## Smaller choices

- It reserves at `start` and not at `prepare`, since by libvirt's documents the labels are only generated between the two, and the folder needs QEMU's group.
- `release` follows a refused start too. With two domains of one host that name one disk, that would detach the running one's part. So it releases only what its own UUID owns.
- `detach --if-down` was chosen over a conditional `attach --force`. It names the part that it ends, so two HA managers can't take the disk from each other, and the hook needs no second way to attach.

## Growing an NBD disk

QEMU learns a size only as it connects, so the node has to hang up. It notices that only at its next request, which fails unless there is a `reconnect-delay`, and libvirt before 9.2 can't set one ([bug 85](bugs/85-idle-nbd-guest.md)).

| Option | |
|---|---|
| Hang up at every resize | Only thought about. The node can't tell whether a QEMU has the delay, so a resize could give a guest an I/O error. |
| Move QEMU to a second connection, with `blockcopy` or `blockdev-reopen` | Only thought about. A reserved export has one connection, and that is what keeps a second QEMU out. |
| **Hang up only when asked, with the guest paused, and spend the failing request on a read through the monitor** | Built, as `kelpie libvirt grow`. It is tested under libvirt 9.0 and QEMU 7.2. |

The node hangs up only on a client that was told a smaller size, so a late or repeated request does nothing to one that has reconnected.
