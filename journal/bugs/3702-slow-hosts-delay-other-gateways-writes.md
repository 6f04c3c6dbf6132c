# Bug 3702: slow hosts delay the writes of other hosts' guests

Status: partly fixed.

Harm: error.

Known issue: **Overload.** If three of a disk's five keepers are on hosts that are short of CPU, its writes wait for those hosts. In a cluster of 12 nodes or more, its log leaves them after a few seconds, unless three of its homes are slow too.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), a tenth of the machines had 40% or more of their CPU withheld at any time. Machines with under 10% withheld had a median write of 26 ms, but a p99 of 1.7 s, and their guests dropped 1.4% of their requests.
Their median 10 s had a p99 of 230 ms, and one in ten had 4.4 s or more.

Of 1,462 logged requests that took over a second on such machines, these are the chief waits:

| `commit` | `overlap` | `dirty_memory` | Others |
|--:|--:|--:|--:|
| 43% | 25% | 25% | 8% |

For 57% of the commits, the node that the log named as slowest was on a starved machine. That is only a hint, since it is the slowest of all the gateway's calls.

## Causes

All four were repeated in the simulator. [The trials](../lagging-hosts.md) have each by itself, and the cost in repair.

- **A slow holder was never overdue.** That takes four usual round trips, and only late holders are pinged, so the usual one was their own. Checkpoints then waited for them, until memory was full.
- **Their writes drew out the usual time of a write** in the same way.
- **Two slow keepers passed for an overload,** in which a writer doesn't hedge.
- **A log kept three slow keepers.** If a tenth of hosts are slow, one gateway in 270 has that.

## Fix

Hosts that lag count towards none of those estimates, and a random sample of members checks the median. A log with three keepers that lag goes to its homes for a while.

## What is left

It takes a few round trips to find that keepers lag, and the move needs a quorum of them. A log that is at home has nowhere to go. Below 12 nodes keepers aren't pinged, and logs don't move for this.
No real fleet has run the fix.

## Tests

In `lagging_hosts`: `slow_holders_do_not_fill_a_gateways_memory`, `slow_holders_in_a_busy_fleet_delay_few_writes`, `two_slow_keepers_do_not_pass_for_an_overload` and `logs_leave_three_slow_keepers_and_come_back_when_they_are_well`. Without the fix, their scenes had waits of 1.2 s or more.
`no_write_waits_for_three_keepers_that_have_just_become_slow` is expected to fail.
