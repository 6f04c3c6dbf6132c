# Bug 2332: after a power cut one node stays swamped, and the disks that need it are never served

Status: fixed.

## How it showed

In the simulator, while looking for the last 1% of [bug 1060](1060-600-starved-nodes-are-slow-to-return.md). With 24 nodes on a hundredth of a core each, 595 of 720 disks were served after a minute, and no more by 150 s. The first node was marked down.
With 150 nodes on a thirtieth, 232 of 3,000 disks still waited after 110 s.

## Causes

- **Slack went by the median.** Once most nodes had finished, it was gone. Calls to the busiest node then failed after 1 s and were made again, which kept it busy. After a power cut a takeover needs every keeper.
- **The founder owned all 16 shards of the catalog,** and got them back after each cut. Every disk's new branch calls the catalog, and every node's search for clones called all 16 at once.
- **Waiting made calls.** A disk in the queue for a takeover asked the catalog and its keepers again every 6 s. A busy owner was called again after 0.1 s. Each node tried 32 adoptions at once.

## Fix

Among 12 members or more:

- A peer whose answers keep being slow has slack of its own (`peers/hot_spots.rs`). A ping with a limit of 30 s times it when calls fail. Adoptions go one at a time meanwhile.
- A shard's owner that is none of its homes gives it up.
- The search for clones asks one shard at a time.

In any congested cluster, a disk waits for its own takeover, and pauses before calling a busy owner grow.

Each row is one run of the 24 nodes:

| Rules | Served of 720 by 100 s |
|---|--:|
| none | 595 |
| slack for each peer | 602 |
| that, and waiting for the takeover | 607 |
| shards spread | 644 |
| shards spread, and waiting for the takeover | 702 |
| all three | all, after 66 s |
| the others too | all, after 67 s |

The 150 nodes then served every disk in 12 s. We had expected slack for each peer to be enough, but the founder was offered more calls with deadlines of their own than it could answer.

The cost is that a takeover which needs a slow node waits up to 20 s for it before it tries again. Commands that meet a shard as it changes hands wait for one takeover.

## Tests

`short_of_cpu::no_node_stays_swamped_once_most_disks_are_served_after_a_power_cut` and `a_large_clusters_founder_does_not_keep_every_shard_of_the_catalog`. Both fail with the rules for 12 members turned off.
