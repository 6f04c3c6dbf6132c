# Block devices

## The problem

Kubernetes, Nova and Proxmox's containers take only a host's block device. In a trial, `nbd-client -persist` failed 55 of 60 writes across a restart of the node. Three ways had no error: NBD by netlink with `NBD_CMD_RECONFIGURE`, and `qemu-storage-daemon` as VDUSE or as FUSE under a loop device.
The last two put a process on the data path, whose own death ends the device. So this is the first.

## The shape

A device is an ordinary reservation with no socket, whose owner begins `device`. The node tells its export to a service on its host, which opens it at the node's NBD socket and hands the connection to the kernel. So nothing is stored that wasn't before, but for a token's role.

An export names its disk by id and its part by a token. That gives "never another disk" for nothing, and a node's one connection for each export gives "no reordered write".

| Also thought about | Why not |
|---|---|
| A part with a socket | Its path is bound to the process that had it, and the service is one process for all disks, which restarts |
| The command talks to the service itself | Cinder maps on another host, and a token could not confine it |
| The service keeps a copy of each connection, to see it close | It sees that before the driver does. The driver then drops a new connection and reports success, and the copy would keep that open for ever. So the service keeps none, and goes by the driver's notices |

## What the driver's source changed

Debian's 6.1.197 and 6.12.124 were read before anything was written. The trial had met none of these.

| Found | So |
|---|---|
| A request that was on a dead connection is sent again only when its timer ends. With a timeout set, that timer also kills a live connection, so a disk at its limit could never finish. With none, it is 30 s | No timeout, and 2 s through `queue/io_timeout`, which the driver doesn't see. It logs each waiting request every 2 s: 364 lines for three restarts under load. |
| The connection's `SO_RCVTIMEO` is the driver's too | It is cleared after the handshake |
| A disconnect doesn't check the back end's identifier, and `O_EXCL` sees mounts but no plain opener, such as QEMU | `unmap` never disconnects. It sets "disconnect on close", which does check, and opens and closes the device. The driver's own count decides |
| A disconnected device that nobody has open gives its number to the next | An ended device stays configured, and numbers are taken in turn from 100,000. Six digits also let udev and LVM know a device before it has a `backend` file |
| Requests that wait for a connection wake only for one, or for a disconnect | An ended device gets a connection that never answers, and a timeout of 1 s |
| Unless `max_part` is 0, each opening can scan for partitions | `map` is refused then |
| 6.12 freezes the queue to change a size, or most files in `queue/` | Growing has a thread of its own. See [bug 3420](bugs/3420-node-dies-as-its-device-grows.md) |

## Memory

`PR_SET_IO_FLUSHER` is the kernel's answer for a process on a device's path. It needs `CAP_SYS_RESOURCE`, and threads inherit it. So the node sets it first, and then drops the capability.
Only a node with devices does, since it also keeps allocations from starting any I/O, and nothing was measured of what that costs guests. A share of dirty pages for each device was the other choice, but 6.1 can't make that strict.

## What was tried

All in an emulated guest with three nodes inside, on a machine that was shared and heavily loaded.

| | Result |
|---|---|
| udev 252, with a disk labelled `evil` and one with a volume group | With the rule, no read of either. Without, 70 and 38 reads, and `/dev/disk/by-label/evil` |
| LVM 2.03.16's `vgs` | It shows the customer's group with no filter, and not with ours. **With ours and then `a\|.*\|` it shows it again,** by another of the device's names. So `map` refuses that too |
| 400 MiB written through the page cache of a 512 MiB guest, with `dirty_ratio` at 90, and the node killed once | It ended, with the right checksum, no error and no OOM kill, after 23 stalls for reclaim. It wasn't run without the flag, so this doesn't show that the flag is needed |
| Both units under systemd 252, as the guest's first process | Map, restart of each, growth and unmap work, with the capabilities that they should have. A write waited 4 s across the node's restart, as long as `disk show` did |
| Kills and stops under load | The device was reconnected 0.15 s after the node had its disk again. The emulated node took 5 to 10 s to get that far |
| Linux 6.12.124 | Both tests pass |

The guest has the whole cluster, since a node and its service share Unix sockets. That makes each command take most of a second, and the tests two to four minutes.

## Wrong guesses

- The service's unit allowed only `block-nbd` devices. systemd resolves that before `ExecStartPre` has loaded the module, so after a boot every `unmap` failed, until the service was restarted. The first run under systemd restarted it before unmapping, and passed.
- One connection for each export isn't enough for "no reordered write", since the driver sends old requests again after newer ones. See [bug 4080](bugs/4080-resent-write-lands-on-a-later-one.md).
- A write to `queue/io_timeout` was taken to freeze the queue on 6.12. See [bug 4140](bugs/4140-busy-device-fails-as-it-grows.md).
- A test detached a disk while one of its three nodes was dead. Three nodes can't commit with one down.
- A test held a device open in the guest's shell, and then started a node, which inherited that. `unmap` was right to refuse.

## Not done

Snapshots can't be mapped, so a container's backup needs a clone. A dead node's device can't be made to fail from its own host. Requests are cut at the driver's default of 128 KiB, and larger ones weren't tried.
