# Names without a coordinator

This was written after the fact, from the code and its history. One design was built, and none measured against it.

**Problem.** Two nodes may create the same name at once, and a holder must be able to learn for certain that a disk is dead. Neither may depend on the
voters, since a healthy cluster has to go on creating and deleting with agreement halted.

**Choice.** Sixteen shards, each a small state machine on the same kind of log as a disk, and run by whoever holds its lease. So it has no replication code of its own.
A name hashes to a shard, and an id's remainder names the shard that drew it. Ids are drawn in order, so a dead disk needs no tombstone: it is an id that was drawn and has no entry.
Everything else about a disk is in the disk's own log, and guests' I/O never asks the catalog.

**Only thought about.** Keeping names in the epoch would make every create a cluster-wide agreement. A log for each name would leave nothing to list.

**What it costs.** The number of shards is fixed for a cluster's life. `disk list` needs all sixteen. A disk can't be renamed, since its id belongs to its name's shard,
and that is why [an import](import.md) writes its data twice. [docs/scale.md](../docs/scale.md) has the times for 40,000 disks.

**A mistake** is in [write-path](write-path.md): the first real cluster couldn't list its disks, because a shard's owner took it for ownerless.

## A name lost with four of seven nodes

**The problem.** `an_operator_can_accept_the_loss_of_most_voters_and_keepers` failed once, at 880297f: the disk was gone after `accept-loss`. We guessed that its records
had been on just three keepers, all destroyed, and on that guess cut a small shard's wait for a checkpoint, which goes to all five, from 2 s to 20 ms (712a970).
Only afterwards did we loop the test, with temporary tracing of every record and mark that a catalog keeper got.

| Failures | 880297f | d91a50b, with the 20 ms |
|---|---|---|
| 16 at once on two cores | 3 of 128 | 0 of 128 |
| 16 at once, and half a second's pause after the destruction | 16 of 128 | 0 of 128 |

With 24 at once on eight cores and no pause, 880297f failed in none of 192.

**The guess was half of it.** In all 19 failures the disk's Reserve or Publish had gone only to destroyed keepers, and no checkpoint had followed. But that was so in 27 of
the 192 runs that passed, too. The shard's owner is the founder, which is spared, and 3 s after `accept-loss` it copies the records out of its memory to the survivors. The salvage is tried
every 2.5 s, and succeeds once that owner's lease is over. If the command comes within about 0.2 s of the deaths, that is at 5 s, and the name is saved. If it comes later, as any
operator's would, it is at 2.5 s. With the pause, every run that had a record on no survivor failed.

**The 20 ms narrows the race and doesn't end it.** In the 256 runs above, a survivor had the checkpoint typically 23 ms after the Publish, and 91 ms at most; the nodes were destroyed 235 ms after it at the soonest. Nothing
orders the two. Nor is it promised that a name outlives three of its keepers, and the command lists the shard as one that may lose its latest changes. So the test asked for more than is promised.
It now waits until a spared keeper has the name, and keeps all its assertions. It passed 80 runs of 80, eight or twelve at once on three cores.

**What was a bug is that nothing said so afterwards.** The disk's log and objects were intact, but could never be read, deleted or freed. Health was `ok` and `check` found nothing lost,
since both start from the catalog's list, though the runbook says that every disk is looked over. The surveyor now [lists such disks again](../docs/internals/objects.md#objects-with-no-copy), as `recovered-ID-N`.
`a_disk_whose_name_went_with_the_end_of_the_catalogs_log_is_listed_under_another` loses a name on purpose, and without this finds health `ok` and no disks.
A variant of the test, which makes several disks just before the loss, showed the opposite symptom at 880297f, in 24 runs of 128: no keeper adopts a nameless disk's log, so if that needed a writer,
health stayed `degraded` for the 180 s that the test waits. With this fix, and the 2 s put back so that names are lost, it passed 96 runs of 96, of which 10 ended with a `recovered-` disk.

**Only thought about.** Keeping the name in the disk's own log would bring back the real one, at the price of a second copy in every checkpoint. Waiting for all five keepers would let one slow node hold up every create.
What a salvage does to a *deletion* whose records it loses hasn't been looked into.
