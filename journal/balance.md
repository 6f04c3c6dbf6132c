# Balance, full drives, and filling a host

[`docs/objects.md`](../docs/internals/objects.md#balance) has the rules. The figures from real processes are single runs of `scripts/balance`, on tmpfs, on a machine whose 32 cores had a load of 30 to 65.
Its counts can be trusted, and its times can't. "Before" is f92bc5e, and "after" is f533dbb or a draft of it.

## Weights are fitted before any data moves

**Problem.** Placement ignored size. And weights in proportion to size aren't enough, as the first column shows.

Computed by `cargo test -p kelpie-epoch --test balance -- --nocapture`, for clusters that are 75% full. Spread is the fullest host less the emptiest, in points.

| Hosts | Spread, weights by size | Fitted | Data moved | Over the least that has that effect |
|---|--:|--:|--:|--:|
| 5: three small, two twice as large | 20.7 | 0.9 | 6.5% | 1.01 |
| 6, of four sizes | 30.6 | 0.6 | 7.8% | 1.15 |
| 24 of five sizes, in 5 racks | 13.6 | 1.0 | 3.4% | 1.20 |
| 600 of five sizes, in 30 racks | 16.8 | 1.3 | 1.4% | 1.42 |
| 600 alike, in 30 racks | 11.5 | 1.0 | 1.4% | 1.40 |

**Choice.** Placement is a pure function, so one node can count what any weights would do, and fit them in memory. Each row took one change of weights. Hosts with only a few hundred objects differ from the count,
so each one's measured bytes correct it, but only when no data is on its way.

**Only thought about.** Nudging weights by measured fullness alone, as Ceph's `reweight-by-utilization` does: every nudge must wait for its data to move, which is hours. And a table of exceptions, like its `upmap`, which isn't hashing.

| Real processes | |
|---|---|
| Hosts of 1, 1, 1, 2 and 2 GiB, filled to 70% | 3.1 points apart; 7% of the copies moved; no epoch in the next 20 s |
| Another program takes 60% of one of six drives in a minute | never over 64% full; 2.5 points apart at the end |

**What it costs.** A drive that keeps shrinking is followed in steps: that run took over 20 epochs and copied 1,044 MiB, of 1,536 in all. Each step also evens out the others.
Nodes that share one file system each count its free space as their own, so they are kept equal in bytes. A fit among 600 hosts looks up every partition in each of its rounds, in short steps on the surveyor's main thread.

**Loss.** Fitting leaves the number of replica sets as it was (261,016 and 261,018 for 600 like hosts; 260,245 and 260,218 for unlike ones). So the chance that three random hosts hold all of something stays at [0.73%](placement.md),
and the loss is still about one partition. A large host is in more sets, in proportion to its share, and takes that much longer to repair. Data that moves is on three hosts throughout.

## A full drive

**Problem.** A full target pulled the first MiB of each object that it lacked, failed to store it, and was asked again a second later.

**Choice.** It says that it is full, and sources fetch nothing to it. What it lacks goes to stand-ins, and the weights then make those the homes.

| Five hosts with 512 MiB of data; one is full, and another is lost | Copied after 20, 40 and 60 s, MiB | Health |
|---|---|---|
| Before | 446, 1,031, 1,650 | degraded for good |
| After | 508, 508, 508 | ok within 20 s |

## Spreading a repair

**Problem.** On 24 machines, a lost host's three rack-mates [received a third of its data](earlier-scale.md#losing-a-host-and-a-rack-on-capped-links). That is what rendezvous hashing does: they had been passed over only
because their rack was taken, so they are next in line.

**Choice.** The lost host stays in the ranking, and handicaps them. No other copy moves. Counted over all partitions:

| Hosts, racks | Rack-mates' share: even | plain | with the handicap | Busiest heir over the mean: plain | with the handicap | Moves again at removal |
|---|--:|--:|--:|--:|--:|--:|
| 12, 4 | 18.2% | 52.5% | 18.2% | 2.9 | 1.03 | 34% |
| 24, 6 | 13.0% | 30.6% | 12.8% | 2.5 | 1.03 | 18% |
| 600, 30 | 3.2% | 7.7% | 3.8% | 3.7 | 4.1 | 4% |

The busiest heir decides when everything has three copies, so in the smaller clusters that comes about two and a half times sooner, and a second and third failure have that much less time to meet the first. The size of a loss doesn't change.
On twelve real nodes the rack-mates took 55% before and 21% after, and health was ok in 6.5 s against 3.6 and 3.8.

**Only thought about.** Drawing the heir by a second hash, as CRUSH does. That is as even, but nearly all of the host's data would move again when it is removed.

**Missed: ten minutes at full size.** Among 600 hosts it isn't racks that make repair uneven. A host has about 1,300 partitions, so each heir gets two, and the unluckiest nine. At 15 GB each and 60 MiB/s, that one needs 37 minutes where the mean is 9.
Letting any node with a long backlog go at a filling node's pace might mend that. It wasn't built, since what it does to guests when every host qualifies needs measuring first.

**Missed: the rate, in small clusters.** Twelve simulated hosts in six racks, at 10 Gbit/s, repaired nine tenths of 1,136 MiB in 2.0 s, with guests' p99 unchanged at 1.5 ms. That is 49 MB/s a host, and the goal is 56. A source is held to 60 MiB/s too,
and rack-mates have nothing to send. On real processes it was 19 MB/s a host before, and 35 to 37 after. Guests' p99 over those 2 s was 1.1 times the healthy one before, and 2.5 after: twice as much was copied at once, on cores that were already overloaded.

## Filling

**Problem.** One host fetched its whole share at the pace meant for 600 that share a repair: 63 MB/s on real processes.

**Choice.** A filling node adds a quarter to its rate every 50 ms while no queue shows, and takes a quarter off when one does. We had [turned that down](recovery-pacing.md) for repair, since a busy cluster would stop repairing. Here a repair's pace is the floor.

| Simulated, beside guests | MB/s | Durable-write p99, ms: healthy, filling |
|---|--:|---|
| 10 Gbit/s, eight fetches, chunks of 128 KiB | 692 to 706 | 1.5, 1.6 |
| Chunks of 256 KiB | 1,003 | 1.5, 1.5 |
| And sixteen fetches (kept) | 1,056 | 1.5, 1.6 |
| The same at 1 Gbit/s | 71 | 1.6, 1.9 |

Those last under a second at 10 Gbit/s, processor time is free, and a simulated link takes turns between connections, which a switch doesn't. On the overloaded machine, real nodes filled at 130 to 501 MB/s with guests' p99 at most 1.75 times the healthy one,
and at 398 to 475 with no pacing. The target's holder thread used 0.75 s for each GB.

On an otherwise idle 8-core VM that ran all the nodes, at bf75f25, `scripts/balance fill --mib 3072 --seconds 600` averaged 286 MB/s over 603 s of refills: 96 for the first, while the pace rose, and 421 at best. Guests' p99 stayed
at 4 to 6 ms. **So 700 MB/s is missed on real processes;** whether the pace or the cores held it back wasn't separated. There `lose --mib 2048` gave 41 MB/s a host, with a p99 of 13.9 ms against 8.2.

**A third copy first.** An emptied host's share also goes to stand-ins, so up to twice its data is copied. In the simulator, with the host on a link that would need three minutes, ten nodes had three copies of everything about a second after it began to fill.
On seven real nodes, a test keeps the emptied host from fetching even one object, destroys the other two holders of one, and reads the disk back. With stand-ins switched off, that read fails.

**Wrong guess.** At first that took over 10 s, and we blamed a look at the choked host before each fetch. The cause was that a source had one pacer, and charged it at each target's own rate, so one slow target held up all its others. Filling targets now have a pacer of their own.
