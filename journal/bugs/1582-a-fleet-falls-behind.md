# Bug 1582: a congested fleet fails requests, and marks running nodes down

Status: partly fixed.

Harm: error.

Known issue: **Overload.** On overloaded drives the slowest writes wait about twice the mean, so some fail once the mean is about 15 s. A host whose network is seconds slower than the others' is also marked down. Reduce the load. `--outage wait` avoids the errors.

## How it showed

Three times in [the large runs](../earlier-scale.md#150-machines-at-50118369), at 50118369:

- Offered 2.1 million I/Os a second.
- As 1.05 million began, all at once, on a cluster that carried the same rate before and after. The cause is unknown. It had ended 80 s later, after a pause in the load.
- After the power cut, on two machines whose pings took up to 3.6 and 4.6 s. One had the cluster's first node, and its median ping was 708 ms against the fleet's 17. So we suspect that everybody was calling that node.

Four nodes of one machine were also marked down for 7 to 11 s between two loads.

## Causes

- **A late answer to a heartbeat counted as none.** Silence was counted from when the last answered ping was *sent*. So a node whose pings took over 2.5 s was always suspected, although an answer came twice a second.
  In the simulator, two of twelve hosts whose round trips grew to 3.6 s were marked down. That fits the fleet's pings of 3.6 and 4.6 s, and in [a later run](../fleet-at-its-size.md) only hosts whose pings took 4 to 13 s were marked down ([bug 3701](3701-a-slow-host-goes-down-and-up.md)).
- **Waiting writes woke each other,** which is [bug 1873](1873-deep-queues-collapse-a-gateway.md).
- **Some gateways crowded the others out,** which is [bug 2057](2057-gateways-crowd-each-other-out.md).
- **Pings fed the overload** ([bug 2331](2331-pings-halve-an-overloaded-cluster.md)). That may be why the fleet fell behind at a rate that it could carry, and recovered after a pause.
- **Everybody was calling the first node,** which owned the catalog ([bug 2332](2332-one-node-stays-swamped.md)).
- **Checkpoints all ended last** ([bug 2333](2333-checkpoints-all-end-last.md)).
- **Open: waits are still uneven,** most of all just after a surge. On busy simulated drives no write failed at a mean wait of 13.5 s, and 3% did at 15.3 s. Giving older writes more of the drives was tried, and didn't help.

## Fix

Silence counts from when a new answer *came*, if that took under 2.5 s and [the slack that the watcher's calls have](2056-late-hosts-are-never-replaced.md). Only the first answer to a later ping is new, so a replay still proves nothing. A dead node is found later by the round trip that it had.
A round trip that jumps by over 2.5 s at once is still silence, as is a link that drops five pings in a row.

## Tests

`overload::in_a_congested_cluster_hosts_whose_answers_keep_coming_late_stay_up`. Its first form, in which only the two hosts were slow, failed before the fix. `heartbeats::tests::answers_that_queue_count_for_as_long_as_calls_would_wait` has the limit.
`overload::no_write_fails_while_the_cluster_could_serve_every_queue_in_time` is expected to fail.
