# Refusing what no stamp covers

**The problem.** Bugs 1040, 1727, 1801 and 1995. In each, a guest's memory is older than its disk, and the guest writes its caches back. Three rounds of [guards](arrivals-and-restores.md) had each left a remainder, because each tried to recognise
the dangerous case from outside: by a file's hash or time, or by the order of requests. Only a stamp in the memory itself can't be parted from it, and only vhost-user can leave one.

So whatever no stamp covers is now refused before it does harm, and takes somebody's word.

## A restore under libvirt

| Option | |
|---|---|
| Record each save, and recognise its file | What 0.3.0 did. A `cp` defeated it, and it had needless refusals too (bugs 2571 and 2642). Deleted, with about 300 lines. |
| Refuse to start any domain with an NBD disk | Only thought about. It ends qcow2, LUKS, SCSI and moving VMs in. |
| Refuse the save, and not the restore | libvirt calls no hook before a save. |
| **Refuse every restore but a PC's over vhost-user** | Built. |

The costs: a good save of an NBD domain now needs a word, and a stale restore over vhost-user gets errors where the last save's used to be refused.

**The way out** was to remove something from the image's XML, or from the record. That can't serve any more, since an image that never had the thing would pass. So the operator adds `unchanged` to `<kelpie:run>`.
A plain yes would stay in the file, and let it through again after its guest had written. So the refusal prints a digest of the disks' present versions, and the word must match that. Later images don't inherit it.

**An internal snapshot** takes the guest's writable disks back together with its memory, so those need no word. It couldn't have one anyway: QEMU loads it before the hook hears of it. That is reasoned from the order of libvirt's calls.

**A plugged disk** used to be covered by the record. `disk attach` on the host now adds its mark, by its socket's path, since it has no place yet.

## A second part

| Option | |
|---|---|
| No second part over NBD | Only thought about. Proxmox has only NBD. |
| Store the word in the log | Only thought about. It needs a new format, so a cluster would have no guard until `cluster upgrade`, and nothing would ever read it. |
| **The node that takes the call checks `managed`** | Built. The ticket keeps the reservation from changing between the check and the record. |

An arrival counts as managed, since only the hook makes that call. So the hook sends nothing new, and works beside a node of 0.3.0, as that release's hook does beside a new one.
The `disk migrate --managed` that it names for a dead source must work too, so the client leaves the word out for a node that calls it unknown. Such a node checks nothing.

A repeated `attach` could turn a vhost-user part into an NBD one after the check, so that is refused while two parts are live.

## A socket or a name

| Option | |
|---|---|
| Refuse the name of any part that has a socket | Only thought about. It would cut off a running VM of 0.3.0 that has both and uses the name, and no format has room to tell old parts from new. |
| Print no name | Scripts and 0.3.0's hook need the field, and a replaced process's only way back to a path is to name the new export there. |
| **Print half of the token, which only the socket takes** | Built. The log and the gateway are unchanged. The other 64 bits can be guessed only one NBD handshake at a time. |

## The model

`reservations/caches.rs` has an operator who gives any four commands and keeps only a word that was asked for, a source that runs on, a copy of storage and a tool. It runs the shipping checks. It is safe with the three rules, and loses a write without any one.
Its first counterexample was its own fault: it let a source whose part had ended copy the disk.

## What was run

Two real libvirt hosts each had a node and a hook of either 0.3.0 (c533d1cd) or 0.4.0. That needs the old binary, so it isn't among the tests. No relay service was used, so a relay was of its node's release.

| | Result |
|---|---|
| One guest, booted under 0.3.0 with both protocols and a snapshot, migrated live through all 16 pairs of those four kinds of host. It wrote and read back both disks throughout | No error and no wrong read, in about 900 rounds |
| A vhost-user guest was booted on each kind of host, moved there and back, saved, and restored under 0.4.0 | All of it worked, except with a new node and the old hook. That declares no machine, so QEMU refused to move or save the guest |
| An arrival with a `vm-host` token | It worked with the new hook beside either node. The old hook was refused by a new node, for [bug 2625](bugs/2625-earlier-destination-takes-the-disk.md) |
| A part of 0.3.0 with a socket, opened by its name after its node's upgrade | Served |
| `disk migrate --managed` at a node of 0.3.0 | Done |

Under load and faults, the audit's scenarios `reservations` and `relays` passed once each, with 296,000 requests.

**Misses.** Bug 1727 [keeps a remainder](bugs/1727-stale-guest-is-served.md#what-is-left-and-why): a tool that is given a VM's only name. No domain that isn't a PC was run under libvirt, and only the reading of its XML is tested.
