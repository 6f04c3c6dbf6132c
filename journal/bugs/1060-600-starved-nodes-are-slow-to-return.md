# Bug 1060: 600 nodes on 32 cores miss the goal after a power cut

Status: partly fixed.

Harm: stop.

Known issue: **Power cuts.** After a power cut of many hosts that are short of CPU, disks on the few hosts that also serve the catalog can take over a minute to return. They return by themselves.

## How it showed

In two runs of `scripts/starve power-cut --nodes 600 --disks 19000` at 3669c76b. In the first, none was served in 157 s. In the second, half were after 148 s, when the run ended.

## Causes

- **The load generator,** which is fixed. One process had every guest, and nodes hung up on its late handshakes.
- **Every poll of a log asked the five voters,** until an epoch listed the keepers' reboots. That left them no CPU to agree on one. In congestion, a poll now waits for that epoch first.
- **One node stayed swamped,** mostly the founder, which owned the whole catalog. That is [bug 2332](2332-one-node-stays-swamped.md).
- **Busy nodes were blamed for their networks,** which is [bug 2330](2330-busy-node-blamed-for-its-network.md).
- **Open: a shard's owner serves its own guests last.** Each disk that is back updates its listing, and each node searches for clones. No guest waits for those calls, but they have the same share of the owner's CPU.
  With 60 simulated nodes on a hundredth of a core each, 590 of 600 disks were served in 20 s, and the last after 80 s. One node was saturated throughout, and had five shards. No request failed. Pacing those calls by the owner's round trip hasn't been tried.
  Since [opening takes one takeover](../opening-disks.md), that run ends after 54 s, and another seed after 30. On half as much CPU, ten disks still wait after 120 s, so the test now uses that.

[The journal](../short-of-cpu.md#after-the-data-path-was-rebuilt) has the runs. At 808a89dd, 600 real nodes with 40,000 disks on 32 quiet cores served half after 62 s and all after 110 s, with no error and no node marked down.
They used 3,200 CPU-seconds, so the cores were full throughout, and none was served in the first 32 s. [On 250 machines](../fleet-at-its-size.md) the first were served 2 s after `cluster resume`.

## Tests

`short_of_cpu::the_disks_of_a_starved_owner_of_shards_are_served_within_a_minute_of_a_power_cut` is expected to fail.
