# Many drives

A node had one folder. A host with twelve drives could stripe them, so that one dead drive cost all 20 TB, or run twelve nodes. [docs/drives.md](../docs/drives.md) says what it does now.

## A store for each drive, or a node for each

Both work, and `scripts/many-drives` runs both on the same binary: three hosts of real processes, with six disks under fio. Every node's log was in memory.
The machine was shared, with a load average of 40 to 70 on 32 cores, so CPU time is the figure to trust. Drives were folders in memory here, and each cell has two runs.

| For one host | 1 drive | 12 drives, one node | 12 drives, 12 nodes |
|---|---|---|---|
| Idle: cores | 0.005, 0.005 | 0.007, 0.006 | 0.133, 0.146 |
| Idle: MiB; threads; sockets | 18; 11; 20 | 26; 22; 20 | 216; 132; 887 |
| CPU seconds for each GiB written | 2.7, 3.6 | 2.6, 3.2 | 10.9, 6.1 |
| The same, read | 0.31, 0.37 | 0.34, 0.32 | 0.79, 0.88 |
| CPU seconds for 10,000 random 4 KiB reads in the cluster | 0.43, 0.30 | 0.42, 0.27 | 1.06, 0.97 |
| The same, writes | 0.79, 0.68 | 0.79, 0.90 | 1.36, 1.67 |

One node costs about the same with twelve drives as with one. Twelve nodes cost twenty times as much when idle, and about two to four times as much for an I/O. That is with 36 members; the fleet would have 7,200.
A node for each drive still works, so there was no loser to remove.

## Does throughput grow?

Here each drive was ext4 on a loop device that was held to 20 MB/s, so that the drives are the limit even on that machine. Each host stores every write, and serves a third of the reads. One run each:

| Drives a host | 1 | 2 | 4 | 8 | 8, as 8 nodes |
|---|---|---|---|---|---|
| Written, MB/s | 18 | 34 | 53 | 80 | 67 |
| Read at random by 1 MiB, MB/s | 31 | 84 | 169 | 346 | 286 |

Writes grow less than reads do. The likely reason is that six sequential writers have only a few objects open at a time, so some drives idle. That wasn't proved; the simulator, with other loads, gives 19 and 95 MB/s for one and eight.

## One thread for all stores

The holder asks its store many things from memory, and relies on nothing changing between a look and a removal. With a thread for each drive, it would need a second copy of every index, or a message for each look.
That was not built. The holder's thread took 0.76 to 0.95 s for each GiB that it stored, and 0.06 to 0.08 s for each GiB that the cluster read, with one drive or twelve. Copying and TLS are on other threads.
By division, one thread stores 1.1 to 1.4 GB/s, about a 10 Gbit/s link, where a host's peak needs 0.2. No run reached that limit. A host with a faster link and NVMe drives will.

## Asking the stores, instead of keeping a table

A table from partition to drive would make a look-up one step. But a partition has 15 GB at the fleet's size, so moving one must work object by object anyway, and the table would be wrong after every rollback or swap.
So an object may be on any drive, or on several. That is only reasoning; the table wasn't built. Allowing duplicates needed two changes elsewhere:

- A partition's digest was an exclusive or. The same copy on two drives would have cancelled out, and a peer without it would have seemed up to date. It is now a sum.
- Dropping a surplus copy removed the object. A lesser copy on another drive may have a patch that nobody has confirmed, so now only the copies that the homes cover are removed.

## Busy or hung

Gateways go round a holder that stores nothing. One with eleven good drives keeps storing, so it only looks busy, and a write-back would wait 2 s for the twelfth. The node itself must stop waiting.

The first rule (b293963) left a drive aside once a batch had taken 250 ms. It passed every fault test and about 1,000 seeds with drives, and was wrong: a saturated drive takes that long all the time.
Its writes became patches on the other drives, which saturated those, and all had to be moved back. With four throttled real devices, fio failed. The second rule (ed21deb) asks whether the drive ends any operation.

| Simulated drives of 20 MB/s | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| By a batch's time: MB/s written | 19 | 13 | 11 | 37 |
| MB moved between drives | 0 | 185 | 560 | 590 |
| By progress: MB/s written | 19 | 34 | 53 | 91 |
| MB moved | 0 | 0 | 0.07 | 0 |

Reads count as progress only if they began before the wait, since a frozen file system still reads. At first the probe's own `open` used those up, and a drive that was saturated with reads was left aside now and then.

## What guests feel

The longest wait of any guest while one drive fails. The simulator's figure is for a read and a durable write, with 1 MiB of cache so that write-back is soon felt.
The real one is for eight writes, a flush and a read, on three nodes with ext4 on a failing device, in one run on the loaded machine.

| The drive | Simulated, 3 hosts | 6 hosts | Real processes |
|---|---|---|---|
| dies | 7 ms | 7 ms | 25 ms |
| hangs | 440 ms | 81 ms | 381 ms |
| returns rubbish | 7 ms | 7 ms | 348 ms |
| fills | 7 ms | 7 ms | 26 ms |
| does 50 operations a second | | 83 ms | |

With three hosts nobody can stand in, so a hang costs the 300 ms that it takes to notice.

## Smaller choices

- **No flag for the log's device.** With `--drive`, `--data` has nothing else.
- **A failed drive isn't retried by itself,** unless it is the last. It would be filled again and fail again, with two copies each time. A stalled one is, since silence is no loss.
- **A lost drive is a warning** once its data has three copies, because `ok` means that any two nodes may be lost.
- **An empty folder is a new drive,** unless the file system that was mounted there has gone. Otherwise a drive that failed to mount would fill the root file system.

## Not measured

Nothing here ran with millions of objects. Every look-up but a read's asks all twelve stores, and the mover looks at every copy after a drive comes or goes.
