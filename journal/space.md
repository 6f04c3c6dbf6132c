# Space: what to bill, and what clones keep

## Measuring disks

**The problem.** 900 MiB of snapshots showed as `Allocated 0B`, and a listing of 40,000 disks must take under 2 s.

The first guess was that inodes would give a snapshot's bytes. They don't: a write after a snapshot goes into the same object, at a later version, and only the holder's map says which blocks changed.
The second was that holders could add up their copies. They keep no count of a copy's blocks in memory.

| Option | |
|---|---|
| Count whole objects that changed | Only thought about. One 4 KiB write would be billed as 4 MiB. |
| Writers tell the catalog at each checkpoint | Only thought about. It is some 3,000 records a second from a fleet whether or not anybody looks, says nothing of disks that are never opened, and the writer doesn't know the snapshots' share either. |
| A count of blocks in each copy's root | Only thought about. It is exact, but changes the stores' format, and needs every old map read once. It is the next step if sampling proves too rough. |
| **Measure when asked, from checkpoints, with the holders' comparison that diffs use** | Built. It stores nothing, and costs guests and idle nodes nothing. A large disk is sampled unless `--exact` is given. |

The price is that the first listing of a large cluster at a node lacks most figures: 34,000 of 40,000 empty disks, on six nodes. They were all there 2 s later. [The docs](../docs/space.md#what-each-disk-takes) have the times.

With 19,000 disks and 600 nodes on one 32-core machine, listings took 3.4, 1.3 and 1.1 s, and failed during the return from a power cut.
With 40,200 full disks on [150 machines](earlier-scale.md#150-machines-at-50118369), they took 1.2, 0.6 and 0.5 s. The first was still measuring 1,504 of the disks.

## Freeing what no clone reads

**The problem.** A disk that was restored 30 times, by cloning its snapshot and deleting the old disk, kept 363 MiB for 4 MiB of data. A hold keeps all of a snapshot.

| Option | |
|---|---|
| Lift the hold once a clone inherits nothing | Only thought about. It mends that case, but one block that is never overwritten would keep the whole chain. |
| Flatten a lone clone in the background | Only thought about. It takes room in order to give room, and the clone's own snapshots still hold the parent. |
| Each clone logs in its parent what it still needs | Only thought about. It is a new record of unbounded size, which a salvage can lose. |
| **Work it out from the clones' checkpoints, as audits do from a disk's own** | Built. It frees block by block, and stores nothing. That disk then kept 13 MiB a minute later, on six real nodes. |

**Why it is safe.** Call an inode readable if it is a live one, or an undeleted snapshot's. Every new inode is made from a readable one, by a write, trim, snapshot, rollback or clone, and names no block of an ancestor that its source didn't.
Take a committed checkpoint of a disk. Any inode of its family that is readable later descends from one that is readable in that checkpoint, or from a clone that one of its deleted snapshots is held for, since a deleted snapshot gives no new hold.
Take a checkpoint of each such clone, and repeat. By induction, the readable inodes of those checkpoints name all that any later one can.

That assumes that committed records stay. Where they may not have:

- A disk that may have lost a hold ends the pass, and so does an accepted loss or a new era while it runs.
- A clone that goes back to before a write, by a salvage or a restore, may name a block that has been freed. The holder refuses it, as it does a disk's own. `check` looked for such blocks only in a disk's own objects, and now looks in inherited ones too.

A reader that still has a deleted snapshot open is now fenced at a freed block, as it always was if there was no clone.

The simulator's `space::` runs random families through power cuts against a model of who can read what. It checks the data, that no more is kept than can be read, and every billing figure exactly. With `IgnoreClonesOfClones` broken, a chain's last clone can't be read.

**Not done.** A deleted ancestor's log, inode pages and catalog entry stay even when none of its blocks is needed, and each pass walks the chain below it again, at up to 500 steps a second on a node.
