# An outside check of guests and tools, for 0.4.0

By a model that wrote none of the product, with its own scripts, which aren't in the repository. It aimed at what had changed since 0.3.0, and did as the manual and each refusal said.
**No guest or client read wrong data, or lost an answered write.** Two kinds of import made a wrong disk, and both are fixed.

It ran `1000d8d0`, and `19014d4b` for the last two upgrades, as optimised debug builds. It had four cores of an overloaded machine, with Linux guests under QEMU 7.2's emulator and libvirt 9.0. All nodes shared one network, and their folders were in memory.

## Found

| | |
|---|---|
| [Bug 3200](bugs/3200-packed-unpacks-a-guests-header.md), fixed | `--format packed` unpacked what a fixed VHD's guest had written |
| [Bug 3201](bugs/3201-advice-imports-the-compressed-bytes.md), fixed | A refusal's advice made a disk of the compressed bytes |
| [Bug 3202](bugs/3202-old-node-refuses-a-sockets-name.md), open | A node of 0.3.0 refuses the name that 0.4.0 prints for its socket |
| The manual lacked it | A vhost-user disk that is attached from another host with no `--machine`, and plugged in, stops its domain from being saved or moved. Repeating the `attach` doesn't help until it is unplugged |
| The same | An NBD domain that was saved under 0.4.0 is refused by the hook of 0.3.0 |
| The same | A refused `snapshot-revert` has already taken an overlay back |

## What ran

| | Counts | Result |
|---|---|---|
| Two libvirt guests wrote counts and read them back without a pause: one over vhost-user, and one over both protocols, each with a snapshot too. Packages were installed and taken back under them, with a relay service, so hooks, relays and nodes were mixed | 64 live migrations, 11 restores, 14 changes of package, and 31 restarts or kills of nodes, in five runs. Some moves had two of five nodes dead | No error and no wrong read |
| One of those runs had nodes that weren't root, `vm-host` tokens, and snapshots of the busy disk | 93 snapshots | Each was of one instant, and none went back |
| `unchanged`, for an NBD domain | 7 events that must leave it good, and 9 that must spend it: writes, trims, zeroes, rollbacks, a killed node and a replaced disk | As documented |
| A PC's restore under libvirt, as `pc` and as `q35` with a display, with its driver loaded or not | 10 | Served only where nothing had changed |
| The same with no hook, on clones, empty disks, snapshots and a restored backup | 18 on another disk, and 6 on its own | Only its own was served |
| A migration with no `--managed`, whose source was resumed | 4 | The second writer got only errors |
| The changelog's steps: vouching for a save of 0.3.0, repeating a plugged disk's `attach`, and `--machine` and `--managed` for a VM of 0.3.0, through nodes of both releases | Once each | All worked |
| Plugging another disk in at a used path; reverts of qcow2 on a disk, and of an overlay on a snapshot that was then remade | Once or twice each | As documented |
| Memory in two NUMA nodes, in a file with `-runas`, with a plugged DIMM, and above 4 GiB | 40 MiB written and migrated in each | The same sum in the guest, after its move, and in an export |
| Four clients, by URL and by name, deserted their connections, whose last writes came late, whole or cut, as from a proxy | 6,890 connections, 442,816 reads, 221,312 answered and 110,240 deserted writes, in 22 freezes and kills | Every read fitted the record |
| `qemu-img`, `qemu-io`, `nbdcopy`, `nbdinfo` and fio on a disk's URL | 12 recipes six times, and 320 reopenings, 20 of them after a kill | None failed |
| Imports of raw disks that look like other formats, and of containers under the names that downloads get | 160 files | Bugs 3200 and 3201. After the fixes 158 were right, and 2 were refused |
| Backups by both releases to a mock S3 that failed 601 requests, with prunes beside them, and two nodes dead at times | 60 backups, 10 prunes and 63 restores | Every restore was right. A store that ignored conditions was refused, and left unchanged |
| Bills of random families of clones, against an exact model | 66 sums, in 22 families | All exact. Under 0.3.0 the same check failed for 5 of 9 families |

The two imports that are still refused name no flag that would take them: a fixed VHD that begins like a zip archive, with `packed`, and a gzip file named `.vhd`. They need `--format vhd` and `--format vhd.gz`.

## Verdicts

| | Promises |
|---|---|
| Held | P2 and P3. D4, D5, D7, D10, D12, D14, D27, S9, S10, R7, R8, R14, C15 |
| Held, with nodes killed but no folder lost | P1, and P4's rule against wrong data. D1, D9, D23, R3, R9 |
| Broken, and fixed | C14, D19 |
| Broken between releases | R4, R6 and C12, by bug 3202 alone |
| Not checked | P5, every time limit, and the rest |

## Not tried

Lost folders, power cuts and broken links. KVM, huge pages, polkit, a guest that really suspends, a real S3, and the steps for tokens with a prefix and for nodes in containers. NBD guests were moved away before their node restarted, as the manual says.
libvirt 9.0 couldn't start a `microvm` with a vhost-user disk, so no domain that isn't a PC has run yet.

**The check's own mistakes.** Two of the five runs ended early, when the script asked a saved guest and a dead node. Other false starts aren't counted above. In one the node's user couldn't reach libvirt, so every migration was refused, and the NBD guest met [bug 85](bugs/85-idle-nbd-guest.md) at its node's restart.
