# The plugin for Proxmox VE

Hosting companies that run Proxmox couldn't use Kelpie. A trial plugin of 28 lines had booted a VM, but it chose between `attach` and `migrate` by itself, and a rollback left the VM locked. [The manual](../docs/proxmox.md) describes the real one. It runs `kelpie --json`, so tickets, TLS and [the rules for following a VM](drivers-api.md) stay in one place.

What follows was read in pve-storage 9.1.26, qemu-server 9.2.26, pve-container 6.1.30, pve-cluster 9.1.17 and pve-ha-manager 5.2.8.

## Decisions

**When it may take a disk.** The storage API only says "activate", for a start, a migration's target, a clone, an export and `qm showcmd` alike. So the plugin looks at three things outside that API, all in `Platform.pm`: which host has the guest's configuration, whether the process is HA's, and `PVE_MIGRATED_FROM`. If any of them goes away, it takes fewer disks.
Forcing on every start at the configuration's host would be simpler. But a configuration that was moved by hand would then cut off a running VM, so only HA forces.

**`--managed`.** `QemuMigrate.pm` starts the target paused. After a failure it resumes the source, and stops the target without having resumed it. After a success it never resumes the source. It copies no storage that is `shared`, so the plugin makes its type always so. A migration to another cluster does copy, and doesn't set the variable.

**Old machine versions.** Plugin API 12 lets a plugin set `reconnect-delay`, but qemu-server asks only for machines from 10.0 on. An older one, as Windows VMs are pinned to, gets the path pasted into `-drive`, and would fail its next request after any restart of the node. An NBD URL can't carry the option, and a `json:` path has commas, which `-drive` and `qemu-img` want spelt differently.
So `path` looks at its callers' names, and adds `,file.reconnect-delay=` for the two that build a `-drive`. It is ugly. The choices were that, broken guests, or refusing those VMs by the same look. By the source, it breaks a live restore of such a VM, and doesn't reach `drive-mirror`. Neither was run.

**A made-up prefix.** With the storage's name as the prefix, two Proxmox clusters on one Kelpie would share `vm-100-disk-0`, and `qm destroy` could delete the other's.

**Lost answers.** A command is repeated while its outcome is unknown. A creation then finds its name taken, which proves nothing, so each has a random label. A rename compares ids. A template gets its name last, and a repeat that finds only that name is done.

**Templates are served as snapshots,** since hosts clone and back one up at the same time, and a reservation has one owner.

**Containers' snapshots** are mounted for backups and full clones, and `disk map` takes no snapshot. So each host maps a clone, whose name has a hash of the snapshot's `content_id`. Every backup calls its snapshot `vzdump`, so a clone that went by name alone could be a killed backup's.

## The run with Proxmox's own programs

Five hosts were namespaces of one busy machine, over a Debian 13 tree, each with corosync, `pmxcfs`, `qmeventd`, sshd and a node. The plugin was installed from its package, and set up by the manual with no options. Guests were emulated, on Debian's QEMU 10.0.13.

These were replaced: the Rust bindings, SDN, the firewall, RADOS, systemd and cgroups by empty modules; `savevm-start` and `savevm-end` by a pause and a resume; and `-id`, `+pve0` and `zeroinit:` were dropped from QEMU's arguments. Debian's QEMU has none of Proxmox's patches.

The guest first wrote 16 MiB, whose checksum was compared wherever the table says "read back". It then kept writing blocks of 64 KiB, and compared each before overwriting it.

| Step | Result |
|---|---|
| `pvesm add`, `status`; `qm create`, `start` | worked; the start took 1.2 s |
| The node is killed for 5 s; `qm snapshot`; `qm disk resize`, all under load | no error, and the guest saw the new size |
| `qm migrate --online` | 7 s, with a pause of 21 ms |
| Six more, each with the source's or the target's node killed for 2 s, at 1, 3 or 5 s | all finished, five in 5 to 10 s and one in 76 s. No error or wrong block in 3,623 rounds |
| A migration that is cancelled | the VM ran on, and the target's part was ended |
| The configuration is moved from under a running VM; `qm start` | refused, naming the node |
| The same by HA's own resource agent | started, and read back. The old guest's reads and writes failed |
| A host is killed whole; the configuration is moved after 15 s; `qm start` | 5.9 s. It read back, and so did 8 MiB that were written just before |
| `qm rollback`; a full clone of a snapshot; `qm template`; a linked clone on another host, and a full one; `qm destroy` of the template | each read back |
| Machine `pc-i440fx-9.2`: its node is killed, and its disk is grown | no error; read back |
| `qm disk move` of a stopped VM's disk to a directory, back, and to another VM; `pvesm export` and `import` | read back |
| `pvesm free` of a running VM's disk, on its host and on another | refused |

In the migration of 76 s, the source's node restarted just after the target's first write. The source's QEMU could no longer connect, and so couldn't exit, [as is known](../docs/guests.md#live-migration). Proxmox killed it after 70 s. The guest ran at the target throughout.

Devices need a kernel's NBD, so `pct` ran on one host that was itself an emulated guest, with Linux 6.1 and three nodes. It created a container, and wrote to its mounted volume while the node was killed for 3 s. `pct snapshot`, `resize`, a full clone of the snapshot, `rollback`, `delsnapshot`, `template` and a linked clone followed. Both clones read everything back, the kernel logged no I/O error, and `pct destroy` left no disk or device.

**Never run:** an installed Proxmox, its QEMU, KVM, systemd's order of the units, the web interface and `pvedaemon`; HA's manager, watchdog and fencing; snapshots with RAM, and hibernation; `vzdump` and restores; moving a running VM's disk; EFI disks, TPM state and cloud-init under `qm`; starting or migrating a container; and any plugin API but 17.

## What is left

- TPM state keeps a VM from migrating live, since Proxmox wants a file or a device for it on both hosts.
- A snapshot's socket stays open on a host that has read it, if the snapshot is then deleted from another. It serves nothing, and counts towards the node's limit.
- A migration whose cleanup is killed before the target has written leaves two live parts. The plugin can't tell at which the VM runs, so the next migration is refused until one is detached, or the VM is restarted.
