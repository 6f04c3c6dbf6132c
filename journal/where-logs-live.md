# A log follows its gateway

**Problem.** Each disk hashed to its own five keepers. Among 600 hosts a gateway then talks to about 260 of them, and each durable write costs
three calls and three syncs that it shares with nothing. Calls and wake-ups are most of a node's CPU. The rules are in [docs/log.md](../docs/internals/log.md#where-a-log-lives).

## What was raced

- **Hashed**, with the appends of all disks sharing messages: 255ffe1. 564ad4d replaced it.
- **Following**: the gateway's own node and four more, with the hashed nodes as homes that point there.

In the simulator, one host's 67 disks make 2,300 writes of 4 KiB a second (`a_write_costs_no_more_among_600_hosts_than_among_10`). The figures are for each write,
in the whole cluster, less what it spends when idle. All rows come from one build, with following switched off for the first. Only one gateway is busy, so in a full
fleet both would share more syncs between gateways.

| | Append calls, among 10 and 600 | Messages | Syncs |
|---|--:|--:|--:|
| Hashed | 2.43, 3.00 | 4.87, 5.56 | 2.88, 3.14 |
| Following, any number of messages unanswered | 2.00, 2.00 | 4.00, 3.58 | 2.48, 2.48 |
| **Following, two unanswered** | 1.44, 1.44 | 2.88, 2.43 | 2.29, 2.30 |
| Following, one unanswered | 1.02, 0.99 | 2.04, 1.54 | 1.88, 1.85 |

On six real nodes the gateway is a keeper of five disks in six anyway, and there was next to nothing to choose. These are 20 s of the recorded host on tmpfs, with a
node frozen half-way, twice each. The machine's load average was about 90, so CPU was several times dearer than usual, and the waits say nothing.

| | Append calls, thousands | I/Os per CPU-second, before the fault | p99 before it, ms |
|---|--:|--:|--:|
| Hashed | 90, 91 | 837, 804 | 39, 45 |
| Following, any number (one run) | 96 | 842 | 22 |
| Following, two | 87, 92 | 856, 897 | 39, 13 |
| Following, one | 80, 85 | 851, 885 | 18, 19 |

Following was chosen because its costs don't grow with the fleet. A limit of one makes every write that meets another wait for its round trip. What that costs couldn't be
measured on that machine, so the limit stayed at two. It is worth trying again on a quiet one.

## What it costs

- **Twice as many disks wait after a power cut** from which some hosts don't return, since a weak takeover hears the homes as well as the keepers. Of 40,200 disks on 600
  hosts, by their placement and averaged over 200 draws: 679 against 334 for one host, and 3,837 against 1,972 for six. The fleet's test, with 600 disks, had 58 logs waiting against 30. One command still frees them all.
- **A dead gateway is a dead keeper** of all its disks, which then bear one more silent keeper and not two.
- Three hosts that are lost together are far less likely to cost any log its tail, and cost a whole host's logs when they do. That is reasoned, not measured.

## Choices within it

- **A ring, and not a hash of the host.** There are only as many sets as hosts, and by the Poisson distribution random ones would give one node in nine more than 7 gateways to serve,
  where its share is 5. A test holds the ring to one in a hundred. At first a node in a rack that was taken gave way to the next
  on the ring, and 7 of 600 served more than 7, so that test had never passed. Now a hash picks the substitute, and 2 do. The busiest went from 10 to 9 among 600 hosts in 30 racks,
  and from 12 to 8 among 60 in 6.
- **Dropping pointers.** The first idea was to drop one once three homes have it. The model shows that to be unsafe if the homes then change: dropped pointers pass for losses,
  which a weak takeover bears. Hence the wait for former peers, and the rule for small sets. Each of the model's seven rules has a counterexample. Long routes
  are explored with sets of three and one loss; sets of five with two losses for one move at a time. The largest, in which the homes change too, is safe in 14.9 million states.
- **Health.** At first every move made health `degraded` for some milliseconds, which three tests noticed. Keepers are now told when a move is by choice.

## Taking over 67 logs at once

67 disks at depth 16 fill a gateway's `--cache-size 1G` with 4 KiB writes. It is frozen, and all are opened on one other node of six, on tmpfs, on the same loaded machine.

| | All served after, s |
|---|--:|
| With following, and 350 or 455 MB of tails | 5.2, 7.2 |
| A batch of records is one read, not one each (about 530 MB from here on) | 5.3, 5.5 |
| Keepers that have a record are sent only its position | 5.6, 5.4 |
| At most 32 fetches, spread over the keepers; the fence waits 20 ms for more listings | 4.6, 4.4 |

The guess that resending the tails was the bottleneck was wrong. All fetches went to one keeper at once, and its thread was busy faulting in fresh pages for them.
About 3 s of what is left is the wait for the silent node, most of it for the catalog shards that it owned.

In the simulator one case took 7 s. A keeper adopted an idle log, to take it home, just before the guest arrived, and the old gateway was then given 2 s more to reclaim it. Such adoptions
now wait 5 s longer. The same race remains for a log with records, as it did before.

## Small appends beside bulk

On simulated drives of 256 MiB/s, one log floods its keepers with records of 128 KiB while another makes lone 4 KiB appends.

| Bulk that may wait for the drive | The small append's p90, ms | The flood, MiB/s |
|---|--:|--:|
| any | 36.9 | 227 |
| **two messages** | 7.4 | 186 |
| one | 6.0 | 178 |

The flood loses 18%, and only while a neighbour is writing. At first the limit was for all logs together, which [choked real keepers](separate-machines.md#where-an-appends-time-went).

## Bytes to the drive

In 70 s of the recorded host, the keepers were sent 6,492 MiB and wrote 8,061 MiB of frames, of which 496 were the cleaner's copies and about 1,030 padding: 1.24 for each byte. A frame is whole
pages so that no synced sector is written twice, and only larger batches would reduce that. Zeroing new segments added 1,355 MiB, three quarters of it in the first 20 s.
