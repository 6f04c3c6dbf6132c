# Bug 152: `status` says `ok` on reports that were made before every node had the epoch

Status: fixed.

## How it showed

A review of the fix for [bug 6](06-stale-answer-in-write-back.md) suspected it. In the simulator, one node got the epoch in the middle of a `status` call, after the others had reported. Health was `ok`, although one of those had crashed meanwhile.

## Cause

A status is no snapshot. A gateway that lacks the epoch may end a write-back on a stale answer, which leaves the holders something to compare. If they have reported by then, and it has the epoch when it reports itself, nothing shows.

## Fix

When a node first finds that all have the epoch, it asks for their reports again, and goes by those (`node/src/status/mod.rs`). They were all made after the last node got it.

## Cost

A second round of reports, once for each epoch at each node that is asked. Both rounds share the time that one had, so that one status is `degraded` if a node takes over about 0.8 s to report.

## Tests

`health_is_not_ok_on_reports_from_before_every_node_had_the_epoch`, which failed without the fix. A crash stands in for the write-back there: the case with two copies wasn't itself reproduced.

## Attack

A review ran the slow node, which was called silent: [bug 242](242-slow-node-called-silent.md).
