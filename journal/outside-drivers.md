# Outside test: the drivers, the trash and backups' keys

A model that wrote none of this code read it at 7e580454, asked what each rule assumes, and tried each suspicion on real nodes. The same model wrote this page and the fixes, so nobody else has checked those.
It read the CSI driver but for its messages, the device service but for its netlink, the Proxmox plugin, the Cinder driver, the trash and kept snapshots in the catalog, node and log, and the making, signing, pruning and restoring of backups.

## Findings

Two gave a volume another volume's data. Both take an operator who gives one disk's name to another. No way to lose a saved write was found.

| Bug | What was seen | |
|---|---|---|
| [4120](bugs/4120-repeat-accepts-another-disks-clone.md) | A repeated CSI or Cinder clone succeeded with another disk's data | fixed |
| [4121](bugs/4121-novas-path-leads-to-another-volume.md) | After two renames and a reboot, a Cinder volume's path read another volume | fixed |
| [4122](bugs/4122-csi-takes-renamed-for-absent.md) | CSI said that a snapshot was missing, and that a reserved disk was released and deleted | fixed |
| [4123](bugs/4123-plain-backup-after-an-encrypted-one.md) | A backup with no key was let through after an encrypted one | fixed |
| [4124](bugs/4124-proxmox-lists-a-draft.md) | Proxmox listed a killed import's draft as a volume | fixed |
| [4125](bugs/4125-template-freed-under-a-reader.md) | Proxmox freed a template under another host's reader, which got errors | open |
| [4126](bugs/4126-a-twin-stops-other-devices.md) | One doubled label kept Cinder from bringing other devices back | fixed |

Each new test was run without its fix, and failed. For 4120 and 4122, a proxy also held the controller's calls, and the source was deleted, or its name swapped, at each of ten or eleven steps. Four steps showed each bug.

## Wrong guesses

| Guess | What happened |
|---|---|
| An idle QEMU has no connection after its node's restart, so Proxmox can free or roll back its disk | 35 s after the restart, that and a deactivation were refused, and the guest read on |
| A snapshot's socket that is left at another host serves the old data, once the volume's and snapshot's names are used again | It served the new, after a plain delete and after one into the trash |
| CSI formats a disk that has data, because `allocated` lags | It was right for ten disks and clones, just after a write and after the gateway's death |
| A CSI call that is given up leaves `mkfs` running beside its repeat | Only read: the volume stays busy until the first has ended |

## Under load

Five nodes of a debug build shared one core of an overloaded machine. Six workers took volumes through their lives for three minutes, and every answer was recorded and checked. Every few seconds one or two nodes were killed or frozen, or a CSI controller was killed.
Cinder's operations died after 8% of their calls, and Proxmox's were killed or lost an answer at a random step. CSI restored each snapshot while its volume was being deleted, with and without the trash. Proxmox's templates went into the trash for 6 s, and `undelete` raced the end of that.

| | Before the fixes | After | After, with another seed |
|---|--:|--:|--:|
| Faults | 31 | 29 | 31 |
| Lives: CSI, Cinder, Proxmox | 49, 90, 17 | 34, 58, 13 | 46, 89, 19 |
| Reads compared | 479 | 326 | 479 |
| Disks brought back; emptied | 14; 3 | 12; 1 | 18; 0 |
| Wrong data, a disk emptied early, or one left over | 0 | 0 | 0 |
| A false `NOT_FOUND` | 13 | 0 | 0 |

`check` passed after each. So C16, C17, C23 and K5 held, as did the repeats of K1, C20 and C21. These runs had no devices.

## Not tried

The device service was read, and ran only in Cinder's tests in a guest, since this machine doesn't let a node become an I/O flusher. So CSI's node half and Proxmox's containers didn't run, nor did any real platform or reboot.
Power cuts, full drives, S3, and tampering with a store, which [another test](outside-schedules.md) covers. [The leads](leads.md#from-an-outside-reading-of-the-drivers) have what was only reasoned.
