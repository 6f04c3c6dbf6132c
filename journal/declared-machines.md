# Declaring a guest's machine

## The problem

Only a PC has a page in which a relay can leave a suspended guest's stamp. A relay that misses a PC [lets it wake to newer data](bugs/3040-suspended-pc-is-not-recognised.md), and one that takes another machine for a PC writes to memory that is in use.
Two guesses had been tried, and both missed. So the operator says which it is, with `--machine`, and libvirt's hook takes it from the XML.

## Where it is kept

It must outlast a restart, work in format 11, and survive a host's going back to 0.3.0. Only the last row was built.

| Where | Verdict |
|---|---|
| In the part, in the disk's log | The natural place, but 0.3.0 couldn't read it. Until `cluster upgrade`, no new VM could migrate. A snapshot's socket has no log. |
| In some bits of the part's token | It needs no new format. But a repeated `attach` keeps its token, so a reservation of 0.3.0 could never be declared. |
| In the socket's note | A node of 0.3.0 rewrites that without the fields that it doesn't know. |
| In the node's data directory | The first choice. But installing the package restarts nothing, and an old node's relay service then starts the *new* relay. That node can't tell it anything, so every VM that began in the upgrade would be stuck on its host. |
| **A hidden link beside the socket** | The hook can write it and the relay can read it, whatever the node's release. 0.3.0 ignores it. It names its export by a digest, so it never passes to a later reservation. |

The costs: `disk show` doesn't have it, `disk migrate` must ask the source's node or be given it, and it goes if the socket's folder does. To lose it only keeps a guest from being saved.
Two mixtures still leave a guest undeclared until its next boot: a node of 0.3.0 that starts the new relay for a VM with no hook, and a hook of 0.3.0 that boots a VM at a new node with no relay service. Calling those `other` would let a PC be saved with no stamp page.

A suspended PC was saved and restored between each pair of four hosts, in format 11: all 0.3.0, all new, and each node with the other's relay. In all 32 trials it was served exactly if its disk hadn't been written. A declaration also outlasted its node's going back and forward.

## Keeping QEMU from saving

The plan was to leave out the protocol feature `LOG_SHMFD`. But that is also how a relay tells QEMU from the front ends that reject [the tether](relay.md), so an undeclared guest would have lost that. QEMU blocks migration just as well if the device lacks `VHOST_F_LOG_ALL`, which is what is left out.

Neither keeps QEMU from *loading* a guest. So a relay always looks for its disk's entry in the page, which only reads. Finding one proves a PC, and it goes on stamping that guest.
That also lets a PC move on from a host whose hook is of 0.3.0, and declares nothing: a guest that libvirt sends is `other` until the hook says better. If it had yet to use that disk, it brings no entry, and is then as one that 0.3.0 didn't recognise.

## Keying a stamp to its socket

A suspended PC that was restored with another disk had no stamp for that one, and so looked like a hot-plug.

| Way | Verdict |
|---|---|
| Key the stamp by the socket's path, in place of the disk | Only thought about. A migration to another path, or from a relay of 0.3.0, would find no stamp, and be served unchecked. |
| **Keep the disk's key, and add a table of the disk that each path had** | Built. Another disk at that path is stale. The same disk at another path finds its stamp, and clears the old path's entry. |

A running guest's rings have their own stamp, which goes with the device, so the new table isn't asked then. It errs towards refusing in two cases: a suspended guest whose disks change to each other's paths,
and a disk that is plugged in at the path of one that the guest hasn't driven since it migrated.
