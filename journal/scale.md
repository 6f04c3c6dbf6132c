# Bottlenecks met on separate machines

The figures that the repository's commands give are in [docs/scale.md](../docs/scale.md). Most of those here came from scripts
that were written for one run and not kept: they sampled `/proc` and `/metrics` on each machine, and added up the results.

- **Attached disks cost CPU even when nearly idle.** We guessed that six nodes would fit on two cores. With 360 nodes, 24,000 disks
  and 50 I/Os a second a node, every machine was 100% busy (28% stolen, 20% tunnel) with 14,000 sockets. A living node was marked
  down, recovery had 420,000 partitions to compare, and requests failed after 25 s. With a core a node, 600 held. Two rates put
  the fixed cost at 0.13 cores a node, before the network's share. Lease renewals, to some 260 keepers every 0.7 s, are the main
  suspect; the scrubber, at nearly 3 MB/s a node, is in that figure too.
- **Saturated throughput falls with size, because messages stop sharing packets.** On the same machines, a host did 4,979 I/Os a
  second among 10 and 2,680 among 100. For each I/O:

  | | Calls | Packets | Node, µs | Tunnel's two processes, µs | Kernel workers, µs | Stolen, µs |
  |---|---|---|---|---|---|---|
  | Among 10 | 1.68 | 1.2 | 110 | 114 | 46 | 39 |
  | Among 100 | 2.01 | 3.9 | 159 | 257 | 75 | 134 |

  A call and its reply are two messages, so a packet carried 2.8 of them, and then one. The extra calls are mostly appends and reads
  that a node among 10 makes to itself. Profiles of four machines showed the same hot spots in the node at both sizes.
  The wrong guess was checkpoints: their merges, briefs and frees are 6% of the calls at both sizes. Handshakes were one in a thousand I/Os.
  Only thought about: holding messages back would gather little, since each peer gets one every 20 ms; giving a gateway's disks the
  same few keepers would work, but ties a log's placement to where it is attached.
- **Pings grew with the wait.** Every write-back that was waiting pinged its holder 16 times a second. With 100 starved nodes on one
  machine that was 1.8 pings an I/O, in a run that ended in I/O errors and wasn't repeated. Waiters now share a ping, and any other answer
  spares it. On 30 saturated machines they fell from 0.026 an I/O to 0.003, with no gain in throughput.
- **Lightly used disks pay most for size.** With 300 nodes at 134 I/Os a second each, an I/O cost 5.3 calls and 17 packets. Renewals
  were 1.8 of those calls and checkpoints 1.4, and each node opened 19 connections a second. Among 10 nodes at 200, renewals were 0.07.
  A disk that is written every few seconds never rests. Not fixed.
- **A gateway on a busy machine stalls for 5 to 10 s.** The disks over 1 s come in sets of 64 to 69, which is one node's. The load
  generator beside it was at most 40 ms late at p99.9 in the three cases looked at, so the machine was running. `status` twice
  showed such a node as not answering; its log said nothing. Our first guess was plain overload, but halving the rate didn't end it.
  The next guess, untested, is that its leases lapse together and their takeovers keep it busy, as in the collapse on one machine.
  After [resting leases](resting-leases.md), 300 nodes on 100 busy machines showed no such stall, so there was nothing to trace.
- **A lasting cut between a few pairs of nodes blocks the end of repair.** Nobody is down, so nothing moves elsewhere, and 10 seats and
  250 partitions waited for over three minutes. Guests were served throughout. [Since fixed](broken-links.md), in the simulator.
- **Health flickers under load** between ok and degraded, every few seconds, as a write-back leaves a late holder to recovery.
  That was a guess, and [the scrubber turned out to be a second cause](broken-links.md#health-that-flickered).

## The second run of 600 nodes

Commit e2bbd24, on 150 machines of 4 cores. We expected the stalls to be gone and health to be steady. Neither is quite so.

- **One starved machine made the whole tail.** At 175,000 I/Os a second, p99.9 after a freeze was 22.6 s with its 276 disks and 0.29 s without.
  It had 50 to 56% of its time stolen; others, with up to 39% at that rate, kept their waits to 1.1 s. It was not a stall: its event loops always
  answered a local probe within 0.7 s, and it served at least 500 I/Os a second in every 2 s of the three fault runs. But it retransmitted 15 to 60 times as many segments
  as the median machine, and was missing from 9 polls of `status`. So we infer that the delay was in its tunnel, which shares its processors.
  The first run's stalls may have been the same thing, but that isn't shown. It was never marked down, and nothing moves a disk off a slow gateway.
- **Health no longer flickers under load: it stays degraded.** The constant complaint is of keeper seats that wait, a median of 583 at 29,000 I/Os a second,
  618 at 88,000, about 340 at 175,000 and 144 at 262,000. They clear within seconds of the load's end. The starved machine can't be the whole cause,
  since the count reached 3,600 to 8,250 as loads began, and its disks have 1,380 seats. A keeper counts a seat that has records and no lease
  in force. A writer waking from a rest looks like that for a moment, and lighter loads wake more of them. Sixty dozing disks showed the same in the
  simulator. A keeper now also counts a writer whose records came within the length of a lease, and that test passes.
- **Renewals are still a fixed cost.** They were about 120,000 calls a second at 29,000 I/Os, which is 4 of the 9 calls for each I/O, and 170,000 at
  every rate from 88,000 up. Three times the load, from 88,000 to 262,000, took only 13% more of the nodes' CPU. To leave the machines half idle we
  had to go down to 50 I/Os a second a node.
- **`kelpie check` doesn't use the cluster's size.** It takes four disks at a time through one node: about 85 a second here, and 555 s in all
  for disks of 1 MiB, with that node using an eighth of a core when we looked. It now takes up to 64 at a time; that wasn't timed.

## Figures from one-off tools

These were once in docs/scale.md, which says what "d43331b+" is. No command in the repository repeats them.

**The machines.** Their speeds differed by up to 2.4 times, and round trips took up to about 2 ms. The node processes got 15 to 30% of a loaded one.

**Calls and packets for each I/O,** on d43331b+. Calls are from `kelpie_peer_calls_total`.

| Load on each host | Among 10 | Among 33 | Among 100 |
|---|---|---|---|
| open, 1,000 | 1.53, 3.6 | 1.78, 4.3 | 1.91, 5.0 |
| open, 3,300 | 1.31, 2.0 | 1.35, 2.4 | 1.28, 2.7 |
| closed | 1.68, 1.2 | 1.92, 2.7 | 2.01, 3.9 |

**300 nodes on 100 machines,** on d43331b+. At 283 I/Os a second a node, the machines were 92% busy. Every event loop was probed twice a
second, and none took 0.7 s to answer.

**The lost host on capped links,** on d43331b+. The two rack-mates that went on alone copied about 7 MiB/s.

**600 nodes on 150 machines,** on e2bbd24.

- The machines were 48% idle at 29,000 I/Os a second, 33% at 88,000, 28% at 175,000 and 25% at 262,000. By their whole use, the
  line that gives 530 cores for 2 million I/Os a second gives 1,400.
- The median machine had 3 to 5% of its time stolen. The starved one served 500 to 1,700 I/Os a second of the 1,200 offered.
- Only the frozen nodes ever took 0.7 s to answer a probe.
- A node held about 3,100 sockets, and at most 3,900. There were 65 detours round a link, 63 of them to or from the starved machine.

**Overload on one machine.** 600 nodes on 16 cores, with 40,000 disks, were offered 8,000 I/Os a second, spread evenly. Requests failed
after 25 s. The commit wasn't noted; it had resting leases. `scripts/crowd --rate 8000 --disk-skew 0` offers that load.
