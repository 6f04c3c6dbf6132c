# Bottlenecks met on separate machines

The figures are in [docs/scale.md](../docs/scale.md). Nothing here has been fixed yet, and no profile was taken.

- **Attached disks cost CPU even when nearly idle.** We guessed that six nodes would fit on two cores. With 360 nodes, 24,000 disks
  and 50 I/Os a second a node, every machine was 100% busy (28% stolen, 20% tunnel) with 14,000 sockets. A living node was marked
  down, recovery had 420,000 partitions to compare, and requests failed after 25 s. With a core a node, 600 held. Two rates put
  the fixed cost at 0.13 cores a node, before the network's share. Lease renewals, to some 260 keepers every 0.7 s, are the main
  suspect; the scrubber, at nearly 3 MB/s a node, is in that figure too.
- **Saturated throughput falls with size:** 5,618 I/Os a second a host among 10, and 2,734 among 100. The likely reason is batching:
  messages to one peer share a send, and with 99 peers few have company. It fits that the skewed open loop, whose bursts go to
  one disk's keepers, did 3,300 on the same 100 machines. Stolen time also rose, from 11% to 17%, and a larger cluster has slower
  members. We didn't separate these.
- **A gateway on a busy machine stalls for 5 to 10 s.** The disks over 1 s come in sets of 64 to 69, which is one node's. The load
  generator beside it was at most 40 ms late at p99.9 in the three cases looked at, so the machine was running. `status` twice
  showed such a node as not answering; its log said nothing. Our first guess was plain overload, but halving the rate didn't end it.
  The next guess, untested, is that its leases lapse together and their takeovers keep it busy, as in the collapse on one machine.
- **A lasting cut between a few pairs of nodes blocks the end of repair.** Nobody is down, so nothing moves elsewhere, and 10 seats and
  250 partitions waited for over three minutes. Guests were served throughout. [Since fixed](broken-links.md), in the simulator.
- **Health flickers under load** between ok and degraded, every few seconds, as a write-back leaves a late holder to recovery.
  That was a guess, and [the scrubber turned out to be a second cause](broken-links.md#health-that-flickered).
