# Bug 1601: in congestion, a takeover can take more than 5 s

Status: partly fixed.

Harm: stop.

Known issue: **Overload.** While most calls between nodes take over 20 ms, taking a disk over from a dead gateway can miss the promised 5 s: it takes 5 s plus up to about 50 round trips. Allow for that in failover timeouts.

## How it showed

By reading the rule. It breaks S3. In the simulator, with 100 ms of delay added to each of five hosts, a takeover took 22 s. With 200 ms on each of twelve it took 39 to 42 s (three seeds each). Those include the takeover's own slow round trips.

## Cause

It is the price of [keeping a starved cluster from collapsing](../short-of-cpu.md). A node adds slack to its timeouts as its peers' round trips grow (`env/congestion.rs`): up to 5 s, and four times that before a peer that is still marked up counts as silent.
A congested node also runs only four takeovers at once (`log/takeover_queue.rs`).

## Fix

- Heartbeats find a dead host in seconds, whatever the slack. So every wait for a node is cut short when it is marked down, and it then gets two round trips of slack, where it had eight.
- A takeover from a node that is down gives up its place in the queue.
- Keepers take turns at adopting a log by the slack too. They had been taking it from each other.

These are single runs in the simulator, in which one node opens all the disks by name. The dead host also owned the catalog, or part of it.

| Hosts | Disks | Round trip, ms | Before, s | After, s | Round trips beyond 5 s |
|--:|--:|--:|--:|--:|--:|
| 5 | 1 | 400 | 18.8 | 19.5 | 36 |
| 12 | 1 | 800 | 40.8 | 28.0 | 29 |
| 12 | 20 | 100 | 14.4 | 9.9 | 49 |
| 12 | 20 | 400 | 48.4 | 23.9 | 47 |

The last row's test then failed on a new schedule, at 32 s. Three keepers had raced for one shard, and a caller that meets the wrong one paused for all the slack each time. Among 12 members or more, its first pauses now have only a little of it.
Ten seeds took 19.0 to 32.1 s before that, and 19.3 to 22.1 s after.

[Bug 2864's fix](2864-forced-attach-is-late.md) spares two of the waits, and was tried on the same four rows. They took 19.3, 26.2, 8.9 and 20.9 s, which is within what schedules alone change: the first had taken 17.6 s just before.
With one disk among five hosts, round trips of 20, 50 and 100 ms now give 3.1, 4.6 and 7.0 s.

## What is left

No rule can keep 5 s on every network. The taker must find the keepers, fence them, store its roster, commit a record and attach, each after the last.
It takes far more than those five round trips, though. In the first row's trace the host was marked down after 4.9 s, the catalog answered after 10.5, the disk's log was fenced after 13.9, and the old gateway's chance to reclaim it ended after 18.7.
Each further four disks of one taker add a round trip. While the voters can't agree, nobody is marked down, and the old waits apply.

## Tests

`dead_writers::congestion_adds_a_fixed_number_of_round_trips_to_a_takeover` allows 60. The old code took 94 and 108 in the last two rows, whose load the test repeats closely.
`a_dead_gateways_disk_is_taken_over_in_time_on_a_congested_network` requires 5 s, and is expected to fail.
