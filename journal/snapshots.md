# Snapshots and clones without copying

**Problem.** The first small write after a snapshot must not move 4 MiB, least of all while a holder is down, and
deleting a snapshot must never free what a relative needs.

**Options.** The first two were only thought through.

1. *A new object after each snapshot, sharing blocks with its base inside the store* (the starting design). A stand-in for a
   dead holder has no base, so the new object stays unfinished there, and the base can't be freed until every heir is
   complete on three hosts. That is a second reference graph. Recovery also has to rediscover the sharing, or a thousand
   snapshots arrive as a thousand copies.
2. *A new layer in the inode after each snapshot.* The simplest store, but a slot gathers a layer for every snapshot ever taken,
   and something has to merge them.
3. *Several versions of a block in one object.* Each block says which earlier writes it replaces: those after its *floor*,
   the newest snapshot when it was written. A snapshot names the same object at an older version.

**Choice.** The third for snapshots. A copy is then a set that merges in any order, so write-back, patches, recovery and
repair are one operation, and there is no copy-on-write left to race with anything.

Clones and rollbacks use layers, since a clone's writes belong on other hosts. Each layer has a mask of its blocks, so a
read goes straight to the right object however deep the lineage, and a clone copies nothing up. The masks also make holes,
block status and `allocated` exact.

A snapshot is acknowledged when its record commits, not when its inode is stored as the starting design had it. It is on three
hosts either way, and snapshotting every disk doesn't set off write-back on every disk. The first to read or clone it waits
for a checkpoint.

References are never counted. The writer frees what its new checkpoint no longer names, and each holder slowly audits its own
copies against any committed checkpoint, which catches whatever a crash or an absence left behind.

**What was wrong.** The model found two ways for a late read of a deleted snapshot to get an older block instead of a
refusal: a lowered floor was lost when its block was replaced, and recovery skipped a block whose floor had been lowered.

**Costs.** A block overwritten under many snapshots makes its object's map long. A half-written slot costs 128 bytes of mask
in the inode. The times and sizes measured are in [smooth-load.md](smooth-load.md).

**Found later, by the outside audit.** A `writeback` gateway was cut off for 9 s, another node took a snapshot meanwhile, and the
guest got errors when the link came back. The snapshot lacked writes that had been answered, so they had to stay lost, so the
gateway fenced itself: no wrong answer, but a broken guest. Such a snapshot now waits up to 17 s for the absent gateway.

That only moved the harm to longer cuts, which a reserved VM with `--outage wait` is meant to outlast: the audit broke one with a snapshot 20 s in. A reserved disk's log says
whether there may be cached writes, so its snapshot is now refused after the wait if there may, and doesn't wait at all otherwise.

That refuses a killed node's disk too, where nothing is left to protect. So for an hour (1b9b2a7) the writer asked the node's host, and went ahead if the connection was refused. The audit then cut a
running node off with a firewall that answers with resets: the snapshot lacked an answered write, and the VM got errors for good. Nothing but the node's own word shows that it has died, so the refusal is back.
These were only thought about:

- *Take the snapshot, and let the node save its cached writes after it.* The VM lives, but the snapshot lacks writes that were answered before the command was given. That is a wrong answer.
- *Take it, and stop the VM if the node returns with such writes,* as for a bare name. A nightly backup would then break a VM that was only cut off.
- *Acknowledge it, and fix its contents when the node is back.* Its first reader faces the same choice. And a node whose clock had stopped could bring writes from after the acknowledgment.
- *Answer a `writeback` write only when three keepers have it in memory.* That ends the conflict, and most of the point of `writeback`.
