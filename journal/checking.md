# Checking and scrubbing a full host

**Problem.** `kelpie check` had each object read for every disk that named it, 16 at a time, as fast as the drives went. On a cluster with clones it read 39 GB where 2.2 were held.
It made three calls for each object, all from one node, and listed a whole disk's objects in memory. The scrubber needed 55 days for 20 TB, and began again at each restart.

## Reading each copy once

One way was built. Two others were only thought through:

1. *Every holder reads all that it has, and then the inodes are compared with what it found.* That reads leaked copies too. Worse, the findings must outlive the reading by hours: a holder that restarts
   would forget them, and the check would pass.
2. *Each disk reads only its own objects.* A deleted image has no name, and its hidden snapshot maps slots that no clone needs any more. Losing one of those would fail every check from then on.
3. *Disk by disk as before, and the holder remembers what this run has read.* Built. Every verdict is still the holder's word about a copy that an inode names, and forgetting costs only a second reading.

The memory would grow to 5 million entries, so it keeps only objects of disks that have clones, and the last 262,144 of those. The command sorts disks by family. A family with more than about 500 GB on one host may be read more than once.

`scripts/inode-costs check`: six nodes on one drive of a busy machine, an image of 512 MiB, and 16 clones with two snapshots each. The guest makes 1,000 random requests a second, 70% of them durable writes.
Its figures are medians of ten pairs of 4 s, with checks running back to back in one of each pair. In the first column the image was only two thirds written.

| | Before | Now |
|---|--:|--:|
| Read from drives, over held | 18,398 MB over 1,457 | 2,005 over 2,017 |
| Sent between nodes, MB | 1.0 | 0.5 |
| A guest's write, p50, ms: alone; beside checks | 2.2; 56 | 2.0; 2.2 |
| p99 | 15; 144 | 14; 13 |
| A guest's read, p99 | 4.2; 6.6 | 3.7; 3.8 |
| What a node read meanwhile, MB/s | 549 | 39 |
| `--quick` | | 0 MB, 0.1 s |

## Pace

A fixed rate is wrong for some drive. So beside guests a holder takes one step, times it, and pauses until each of its drives has been busy for an eighth of the time. So with eight drives or more it never pauses, but still takes one step at a time. A drive that guests keep busy makes its steps slow, and is then asked for less.
An eighth was the first share tried, and the table shows nothing that a smaller one could gain.

A call ends after a second, with the answers that it has. So no timeout depends on the pace, or on the size of an object, which can be gigabytes with its snapshots.

## What grows with what

| | Grows with | At the target |
|---|---|---|
| The command's memory | disks | the list of 40,000 |
| A node's | nothing but the inode pages of a region's snapshots | 4 regions of 65,536 slots |
| Calls | for each disk, its homes; and one for each second of reading | 600 for a quick check of a disk, where there were 75,000 |

The node whose API is used works on four regions, and deals the rest out at random. With 4,000 clones of a 64 MiB image, on six nodes of a very busy machine, a check read 192 MiB in 11 s,
and a quick one took as long. Four disks in five were dealt out. Nothing larger has been run: the table above is arithmetic.

## Changing nothing

A check used to mark the damage that it found, and the holder mended it within a second. So a second check passed, with no `--repair` in between. Now it only reports. The price is that health stays `ok` over rot that
only a check has seen, and that `--repair` reads everything again. A block map is the exception: a bad mirror of a leaf is rewritten, and a ruined map fetched anew, whoever reads it.

## The scrubber

It has one place and one rate for the node, and none for each drive. Ids are spread over drives, so each gets its share, and a drive that is added or drained needs no bookkeeping. One step at a time is enough:
22 MB/s leaves 48 ms for each MiB. It aims at three quarters of the period, so by arithmetic a full host can be away for nine days and still finish in fourteen.

The old rates stay as floors. Without them a small cluster would take two weeks to find what it can find in a minute.
