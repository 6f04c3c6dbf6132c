# Bug 1060: 600 nodes on 32 cores miss the goal after a power cut

Status: partly fixed.

Harm: stop.

Known issue: Hundreds of nodes that are short of CPU are slow to return from a power cut. Some requests can fail, and the busiest nodes can be marked down.

## How it showed

In two runs of `scripts/starve power-cut --nodes 600 --disks 19000` at 3669c76b. In the first, none was served in 157 s. In the second, half were after 148 s, when the run ended.

## Causes

- **The load generator,** which is fixed. One process had every guest, and nodes hung up on its late handshakes.
- **Every poll of a log asked the five voters,** until an epoch listed the keepers' reboots. That left them no CPU to agree on one. In congestion, a poll now waits for that epoch first.
- **Not found:** why the last 1% take 55 s more. About two minutes after the cut, 2 of the catalog's 16 shards had no owner that answered, and a few nodes were reached only by way of others. Shards' owners may be the next hot spot.

Nor is it known why the first voter is sometimes marked down among 180 nodes, for "data doesn't get through". At 50118369 that happened [once](../short-of-cpu.md#on-a-machine-with-no-other-work), with `--missing 4 --trust-drives`.

[The journal](../short-of-cpu.md#after-the-data-path-was-rebuilt) has the runs. The goal is for 40,000 disks, which haven't been run.

## Tests

`short_of_cpu::a_node_that_is_far_busier_than_the_others_is_not_blamed_for_its_network` is expected to fail. It shows only the node that is marked down. The command for 600 nodes exits 1.
