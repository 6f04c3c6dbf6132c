# What drivers need from the API

Trial drivers for Proxmox, Kubernetes and Cinder each worked round the same four gaps, with two to four commands that a kill could leave half done. Platforms kill and repeat every operation. So each gap became one command, with its rule in the node. [The manual](../docs/drivers.md) has the result.

Only the chosen designs were built. The others below were thought through, and not tried.

## A clone of a disk

A driver took a snapshot, cloned it and deleted it. Killed in between, it left a snapshot for ever, and the source could no longer be deleted.

| Option | |
|---|---|
| The node does the three steps | The same leak, when the node dies |
| A snapshot with a time limit | Deletes by a clock |
| **A snapshot that is deleted from the start, and held for the clone, in one record** | Chosen |

A deleted snapshot already lives exactly as long as its holds, and the catalog already buries a disk whose maker has died, and then lifts its hold. So `Action::HoldPresent` needed no new cleaning up. The clone's size is in the catalog before the snapshot is taken, so if the source has changed size meanwhile, the try is abandoned.
Labels go on the reserved id before it is published, and a late copy of that message does nothing.

## Labels on snapshots

| Where they are kept | |
|---|---|
| In the catalog, as a disk's are | A snapshot is made in its disk's log. So a crash leaves labels with no snapshot or the reverse, and a later snapshot of the same name could inherit them |
| In the log, with a Bloom filter of 32 bytes in the catalog | By arithmetic, at 30 snapshots a disk about 3% of disks would be asked in vain: a thousand calls for each search at full size |
| **In the log, with their 32-bit hashes in the catalog** | Chosen |

The hashes travel with the disk's listing, which already has an order, survives branches, and is repeated after a salvage. No command is answered before its listing is in the catalog. A listing can't be refused, so when a disk has over 256 hashes, or its shard has no room, the catalog notes "ask this one" instead. The index can cost time, and never an answer.

`Meta` can't gain a field, since a description goes between releases with fields after it. But a snapshot ended with the flag `hidden`, and postcard writes `false` and `true` as it writes an enum's first two variants. So the flag became `Visibility`, with a third. Format 11's record was edited by hand for that, and for a field of `Shard` that serde skips. A test compares the bytes.

## Keeping snapshots

A rename followed by a record that ends the live inode would be two steps, with a crippled disk under the old name between them. Instead it is one record, like a delete that hides no snapshot. The catalog hears of it by the listing, and makes up the new name in the same change, in the disk's own shard, as it does for a recovered disk.

`Meta::deleted` is set, so all that refused a deleted disk still does, and only what concerns snapshots asks `is_gone`. When the last one goes, the disk is dead by the old rule and freed on its tombstone. Two old rules needed care:

- "A deleted disk gives no holds, so a branch can't have lost any" is now true only of one that is gone.
- The log may be cleared away before the last `snapshot delete` is answered. That would have been refused as "no such disk" after taking effect, so its ticket goes into the tombstone as a delete's does.

A listing's entries go between nodes in a fixed layout too, so a kept disk is marked by a label that the shard adds, and not by a field.

## Following a VM

A new record in the log would have been atomic, but needs format 12 and a change to the reservations' model. `Follow` is instead a short series of the old commands. The difficulty was the ticket: the second step must not be superseded by the first, and must be by anything else. It goes with the ticket's count plus one, which is fresh only if the one record since is the first step's own. A detach also succeeds when somebody else's came first, so the node checks that its own is on record.

The first design had only `take_over`. Reading Proxmox's HA showed the need for `force`: a host that was fenced in vain still has its client, and the VM must start all the same. It differs from `attach --force` in sparing other owners, and in giving the same export when repeated.

## Checks

`kelpie-sim --drivers` adds three things to each seed's tenants: clones of their own busy disks, judged as snapshots are; labels, compared with a search at each description; and deletes that keep snapshots, which any tenant may then clone. Each seed ends with no object or log left.
A script kills a clone's maker at 24 moments.

In the first 200 seeds no answer was wrong. Seeds 73 and 107 did too little work: with room for one disk in a shard, the tenant's own copy kept its deleted source there, and it could never make another. The refusal was right, so a tenant now gives its copy up in that case.

Seed 70 later failed with a clone that was superseded after 21 s of full drives. A clone must wait for its snapshot to be stored, so its first try had been refused for lack of room, unheard. Tenants already allowed exactly that for a clone of a snapshot, and the new deed now shares the rule.

With that, seeds 0 to 255 pass.
