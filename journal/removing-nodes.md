# Removing nodes

**The problems,** all from outside testing. `member remove` threw away last copies without a word, and then told the operator to empty their folders. Removing a drained node that still ran
stopped every disk from opening. And `drain` said "holds nothing" with a VM attached.

## Saying what is at stake

The question is asked when logs, the catalog and the voters may be waiting for the very nodes in it. So the survey and `check`, which take each disk's log over, are no use.
It is answered from what the keepers have: [docs/objects.md](../docs/internals/objects.md#what-giving-up-a-node-would-cost). In the simulator, with three of six hosts gone after a power cut, among them three voters,
the disks that it names are exactly those that turn out to have unreadable blocks.

**Only thought about.**

- Listing the disks that have a slot whose three homes are all going. It needs no inodes, but at full size it names disks that never wrote that slot, and it misses copies that are on stand-ins or still on their way.
- Counting only the nodes that are named. Then removing three dead hosts one at a time would say nothing until the last, and if the first was the one with an intact drive, that is too late.
- Examining every disk at every removal. With fewer than three hosts in doubt the answer is known, and that is nearly every removal.

[Bug 1882](bugs/1882-removal-among-many-disks.md#at-full-size) has its times among the most disks. Once a keeper has judged no disk for a minute, the rest of its share count as at stake.

## A removed node that still runs

The drained node was still the writer of the catalog's shards. Once out of the epoch it had no address, so nobody could call it, yet it went on holding them. It now shuts down as it would on SIGTERM, and exits with 0, so that systemd leaves it stopped.

## Bringing objects back

Objects hold only committed writes and are read by version, so an old folder can't make a read stale. Logs and votes can, once the cluster has gone on without them. So `--rejoin` erases the keeper's files,
draws a new node id, and keeps the store and the cluster's id. Recovery does the rest, as for any node that has copies.

It takes a flag because systemd restarts a node that is refused, and a host that was removed for being faulty would otherwise let itself back in.

Not handled: after a log has been salvaged, a returning folder may have blocks from the records that were given up. They replace the older blocks on the survivors, which then read as errors and are counted as lost.
That takes a write-back which reached the lost holders and no survivor. Having such a copy give way to an older, whole one was only thought about.
