# Bug 1384: a request failed on a starved machine with slow links

Status: open.

Harm: stop.

Known issue: **Overload.** On hosts that are badly short of CPU, requests can fail, or be answered after more than 30 s. Keep cores free for the node. `--outage wait` should avoid the errors.

## How it showed

In `scripts/compare --rows six-hosts:tmpfs:3gbit --seed 3` at bd3ce9ab. The virtual machine's cores waited 1,884 s for their host's, in 340 s. The logs weren't kept. Two other seeds passed on the same machine while it wasn't starved.

## What can give an error

Every place that makes an `IoError` for an NBD client of a reserved disk was read.

| Where | When |
|---|---|
| `gateway/volume.rs`, `reserved/router.rs`, `event-loop/outage.rs`, `nbd/gate.rs` | The request has waited 25 s. |
| A drain, in `nbd/backlog.rs` | Sooner, but only once its connection has stood still for about 25 s. Several stalls can add up to that, if the client may be holding requests back. |
| `reserved/router.rs` | The log says that the reservation has ended, or the disk is deleted. The run gave no such command. |

A failed call, an unreadable copy and a lost log are all retried. So the likely cause is a real wait of 25 s, which the promises allow.

## What was tried

In the simulator, six hosts each lost their core for half of the time, and one froze after 15 s of 60. A whole core takes 5 µs for a poll and 40 µs for a message. There is one run of each, and no NBD front end.

| Part of a core | Longest stop | Links, Mbit/s | Requests under way | Requests | Errors | Longest wait |
|---|--:|--:|--:|--:|--:|--:|
| 1/10 | 0.1 s | 3,000 | 160 | 41,911 | 0 | 2.4 s |
| 1/30 | 2 s | 3,000 | 320 | 12,218 | 0 | 12 s |
| 1/30 | 0.3 s | 100 | 1,280 | 15,863 | 12 | 26 s |
| 1/100 | 0.3 s | 3,000 | 320 | 2,751 | 114 | 31 s |
| 1/100 | 1 s | 3,000 | 1,200 | 4,772 | 2,679 | 38 s |
| 1/300 | 0.3 s | 3,000 | 640 | 2,101 | 1,260 | 47 s |

So a shortage of CPU and one frozen host are enough, once the mean wait is about 5 s. Why the slowest wait five times the mean wasn't traced. With a hundredth of a core, answers also miss the limit of 30 s.

Those runs were before the fix of [bug 2331](2331-pings-halve-an-overloaded-cluster.md). The last row's longest wait is now 40 s. By reading, a request goes through the node's run queue three times beside its 25 s: to begin, for its timer, and to fail.
So a queue of over 1.7 s breaks the limit, and the event loop has no way to put a task first.

## Tests

`stolen_cpu::an_overwhelmed_cluster_fails_no_request_before_its_time` is the last row, and requires each error to be a timeout after 25 s. `an_overwhelmed_cluster_answers_every_request_in_thirty_seconds` is the same run, and is expected to fail.
