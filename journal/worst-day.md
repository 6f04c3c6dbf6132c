# A fleet's worst day, on separate machines

## The questions

One machine can't answer these, since its nodes share their cores and have no network between them.

1. What rate of 4 KiB I/Os does an 8-core machine hold, with four nodes and 268 reserved disks, when its peers are many? That gives the fewest machines for 2 million a second.
2. Does that rate, and its p99, hold from 15 machines to 150?
3. Under it, do a freeze, a lost host, a cut rack and a power cut pass with no error, and with no healthy node marked down?

Fifteen machines answer the first, and rehearse the third.

## The rehearsal

Fifteen virtual machines of 8 cores, in seven racks, ran commit 14f60803's code: 60 nodes with one gateway thread each, and 4,020 reserved disks of 8 MiB. Their network is a tunnel that uses their own cores, with a round trip of 2 ms when idle.
Their hosts withheld 1 to 30% of their CPU. It took 23 core-hours, and each figure is one run.

First came 12 s at each of four rates, with no fault. These are the ranges over the machines.

| I/Os a second, each | Per CPU-second of the nodes | Durable write, ms: median | p99 | Machine idle |
|--:|--:|--:|--:|--:|
| 6,000 | 2,700 to 3,300 | 5 to 11 | 15 to 42 | 32 to 48% |
| 10,000 | 3,900 to 4,800 | 7 to 15 | 20 to 150 | 30 to 43% |
| 14,000 | 5,100 to 6,000 | 8 to 13 | 22 to 51 | 32 to 40% |
| 20,000 | 6,800 to 7,500 | 11 to 24 | 39 to 371 | 29 to 37% |

Then `scripts/worst-day` ran at 20,000, with the audit recording through seven gateways. [The figures](earlier-scale.md#a-worst-day-on-15-machines) leave each fault's victims out.

- **Nothing went wrong but the waits.** No read was wrong, no request failed, and only the victims were marked down. The audit passed, with 272,766 requests.
- **Wrong guess: that 12 s showed that the machines held 20,000.** Over a minute they didn't, before any fault. The load's skew is over a machine's 268 disks, so its first disk gets about 4,700 a second (computed). At depth 128 that needs a mean wait under 27 ms.
  Only a few disks fell behind, but they make a large share of the writes. The last act drops what doesn't fit in a depth of 32, and had a p99 of 53 ms at five sixths of the rate.
- **Health flickered.** With no fault in force it was `degraded` for one to four seconds, nine times. The watcher didn't record why.
- **A call costs more than its bytes.** The nodes' CPU hardly grew with the load: 2.0 cores at 6,000 a second, and 2.8 at 20,000.

So the large run should plan on 14,000 for a machine, which is 143 of them, and draw the skew for each node.

## The large run's questions

Questions 2 and 3 are left, and only the full size can answer them. 600 nodes at four to a machine take 150 machines. At 3,500 I/Os a second for each node, the 144 that no fault hits make 2.02 million.
Ten machines go first, at the same load each: they give the p99 to compare with, and try the changed scripts.

The first try at that size showed that these machines can't carry 2 million, and made no fault. So a second has two questions: which lower rate do they hold, and what do the four faults do at that rate?

## What the runs showed

[Another page](earlier-scale.md#150-machines-at-50118369) has the tables.

| Run | Core-hours | Outcome |
|---|--:|---|
| Ten machines, 6fad4a4a | 48, over half of it idle | 3,500 a second for each node through all four faults, with no error. The p99 was 107 to 306 ms before a fault and 195 to 313 after. The audit passed, with 243,776 requests. It showed bugs [1580](bugs/1580-a-near-holder-narrows-the-window.md) and [1583](bugs/1583-slow-write-back-is-called-a-loss.md). |
| 150 machines | 196 | Two rates that were too high, and no fault. |
| 150 again | 350 | 1,750 through the four faults. It showed bugs [1581](bugs/1581-damage-in-every-copy-after-a-power-cut.md) and [1582](bugs/1582-a-fleet-falls-behind.md). |

- **Wrong guess: that a rate which leaves ten machines a third idle would hold on 150.** While the newly filled disks were only being opened, a ping among 150 had a p99 of 190 ms. We didn't separate the tunnel's share of that from the hypervisors' and Kelpie's.
- **The first try lost its two lower rates.** Their start time had passed before the files had been copied and the disks opened. No rate had been seen to hold, so no fault was made. Opening a node's 67 disks took up to 12 s among 600 nodes, and 0.2 s among 40.
- **The second kept too little.** The machines were released on a timetable, with only the nodes' warnings saved. So nobody ran `kelpie check` on the damaged objects. Save a check of every disk that `status` names first.
- **Health flickers** because a few "keeper seats wait for their log to be moved, replayed or re-trusted", for a second or two. We didn't find out which of those it was.
- Creating and reserving 40,200 disks took 70 to 115 s.
