# Lightly used disks write back together

**Problem.** A disk was written back 2 s after its last write. One that is written every few seconds therefore made a checkpoint for two writes in three, each with
a merge on three holders, a record and four briefs. Among 600 hosts a node with 67 such disks [took 0.15 of a core](scale.md).

## What was chosen

After three small checkpoints in a row, a disk waits for its node's next round, a minute apart, and one message to each holder carries all the disks' blocks
([the rule](../docs/internals/objects.md#memory)). Waiting alone would save no merges on a large disk, where each write is to another object. Sharing alone would
gather nothing, since among 600 each holder got a merge only every 9 s. The shared messages are a first try: whatever they don't store goes the usual way, so they need no rules for late or full holders.

In the simulator (`costs.rs`), 67 disks of 1 GiB each write 4 KiB every 3 s, anywhere. These are calls for each write. The first row is the same build with rounds switched off.

| Among 10, 100 and 600 | Appends | Briefs | Merges |
|---|---|---|---|
| Each disk for itself | 3.37, 3.39, 3.36 | 2.74, 2.78, 2.72 | 2.46, 2.95, 2.97 |
| **In rounds** | 2.01, 2.01, 2.03 | 0.20, 0.20, 0.21 | 0.05, 0.08, 0.46 |

On 100 real nodes, ten of them such gateways, with a flush after each write (`scripts/crowd --gateways 10 --light`, one run each, on a busy machine):

| For each write | CPU, ms | Packets | Calls |
|---|--:|--:|--:|
| Before | 7.5 | 56 | 14.3 |
| With [lasting connections](connections.md), on the node's thread | 5.4 | 46 | 14.0 |
| With rounds, slower audits, and a new store too | 3.2 | 25 | 6.2 |

That charges the scrubbing and audits of 100 nodes to ten. With all of 30 nodes as gateways, a node took 0.036 of a core, and 0.042 with a flush after each write.
**The goal was 0.03, and is missed.** It wasn't measured among 600, which the machine couldn't carry.

## What is left

- An idle node takes 0.005 of a core, nearly all in wake-ups. Sampling the event loop's delay was 40 a second of those, and is now 20.
- A flush costs a round of confirmation even when it has nothing to save: two calls, as many as the write.
- In a profile, half of the time was the kernel's, mostly in switching and waking threads. No function of the node's own took over 2.5%.
  The timers that hedge appends and confirmations fire after these have ended, which wakes the thread for nothing. That wasn't changed.
- A holder with objects of many disks never stopped fetching their checkpoints to audit them, five a second at three calls each. After 64 in a round it now does one a second.
- Busy disks still write back alone. Their merges and frees grow from 0.07 calls for each I/O among 10 to 0.31 among 600, of 2.2 and 2.5 in all.

## Losses and repair

Neither connections nor rounds change where anything is placed, and so neither changes [the chance of losing an object](placement.md), or the time to repair one.
Rounds keep a light disk's writes on three keepers for up to a minute, and not 15 s. Losing those three at once is no likelier, but would cost up to 1 MiB of each such disk.
After one is lost, the log's move copies them. A disk with staged writes doesn't wait, since only a checkpoint gives those a third copy again.

**Cells weren't built.** With two sockets for each peer, and calls for each I/O within 15% from 10 hosts to 600, little was left for them to save. These figures are
calculated, for 600 hosts of 20 TB and the same number of partitions, and leave racks out for the cells:

| | No cells | Six cells of 100 |
|---|--:|--:|
| Sockets on a node | 1,200 | 200, until its VMs migrate |
| Chance that three hosts lost together cost anything | 0.73% | 0.64% |
| What they then cost | one partition, over all disks | about as much, over a sixth of the disks |
| To repair a host in 10 minutes, each peer copies | 58 MB/s | 337 MB/s |

They would make a loss much rarer only with far fewer partitions, and so less even hosts.
