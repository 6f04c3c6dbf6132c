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

**Checkpoints used to wait 2 s,** and until one is made a new name is on only three keepers. A test that destroys four of seven nodes a second after creating a disk once found the disk
gone after `accept-loss`; we infer from the logs' times that those three were among the four. That is more loss than is promised, but cheap to make rarer: a small shard now waits 20 ms, and only a large one 2 s.
