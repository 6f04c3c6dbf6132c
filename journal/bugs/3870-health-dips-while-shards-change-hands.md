# Bug 3870: health leaves `ok` while the founder hands over the catalog's shards

Status: open.

Harm: report.

Known issue: About 2 s after a new cluster of 12 nodes or more first reports `ok`, it is `degraded` for a second or so, and wrongly says that some disks can't be looked up because catalog shards have no owner. It passes by itself.

## How it showed

`message_loss::a_large_cluster_reports_ok_nearly_every_time` failed once schedules had shifted: 6 of its 50 statuses complained, and it allows 2. We suspected the changes to timing and takeovers since 0.3.0. But the test had always begun just before the handover.

In the simulator, with 100 nodes, seeds 0 to 7:

| The 50 statuses begin | Complaints about shards, by seed | Others, in all |
|---|---|--:|
| at the first `ok`, with 1% of messages lost | 3, 6, 4, 1, 1, 4, 2, 1 | 2 |
| 4 s later, with the same loss | none | 1 |

With no fault at all, and a status every 0.25 s, 2 to 4 in a row complain (12, 30 and 100 nodes, two seeds each). Among 30 nodes, a listing of all disks during the dip took 6 ms, in both of two seeds.

## Cause

Since [bug 2332](2332-one-node-stays-swamped.md), an owner that is none of a shard's homes gives it up, 2 s after it notices and once the log is settled (`until_far_from_home` in `catalog/src/owner.rs`). It asks nobody to take it. The shard has no owner until a request reaches a keeper, or a keeper's next search for orphans, which comes once a second. The status counts a shard without an owner as a problem, and doesn't count one that is about to be given up.

In seed 1, health was `ok` at 5.55 s, the founder gave up 15 shards at 7.42 s, and the last complaint was at 10.44 s. 0.3.0 has the same code. By reading, a later join that takes an owner's place among a shard's homes does the same.

## Why it stays

Nothing fails or waits, and any fix changes the schedule of every simulated cluster of 12 nodes or more. It was found after the release's last sweep of seeds had begun.

The fix that we would try, and have not built: the owner asks the shard's first home to take it over, and owns it until it is deposed. The gap is then one takeover, and the status could look again, as it does for seats that wait.

## Tests

`message_loss::a_new_cluster_that_loses_no_message_stays_ok` is expected to fail, by construction. So is `a_large_cluster_that_has_just_formed_reports_ok_nearly_every_time`, which is the test that found it, with its timing and limit. It tries sixteen seeds, since its own stopped showing the bug when schedules shifted.
