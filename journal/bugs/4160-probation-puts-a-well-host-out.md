# Bug 4160: a host that is well again is kept down until it goes out, and two more failures then stop five hosts

Status: fixed.

This was a regression, from the fix of [bug 3701](3701-a-slow-host-goes-down-and-up.md).

## How it showed

[An outside test](../outside-release.md#the-final-build) asked what that fix assumes. With five hosts under load:

1. Cut one host off for 6 s, and leave it well for 12 s. Do that three times. It is then still down.
2. Kill two others, neither of them a gateway.

| Release | `--repair-after` | Runs | After step 2 |
|---|---|--:|---|
| 0.4.0 | 10 s | 1 | The first host went out. Requests failed after 25 s, and went on failing until one of the two was started |
| 0.4.0 | 5 min, the default | 1 | It came up, and no request failed. The longest wait was 3.4 s |
| 0.3.0 | 10 s | 1 | It had been up all along. The longest wait was 0.1 s |

It first showed in a random run with 10 s, which had a shorter rest, and a pause in place of one cut. Every read was right in all four.
The stop breaks S7, and so does the wait, since S7 promises no wait for detection.

## Cause

After its third fall a node must be answered promptly for 20 s before it asks to be up. But `Downtime::overdue` gives a node that is down and answers only 5 s beyond `--repair-after`, which used to be enough.
So the well host went out about 16 s after it was marked down. In both stops that was a second or two after the kills, before they had been noticed.

That leaves four voters, of which two are dead, and no epoch was agreed until one of them returned. Probation is waived while three hosts or fewer are up, but it takes an epoch to say so.

By reading, the default is affected too, if a host's second or later fall lasts over four minutes, and two others die during its probation. That wasn't run.

An outside test of recorded requests, by a model, later showed it with pauses too, in 4 runs of 4.

## Fix

- There is no probation unless five other hosts are up. With fewer, two failures could stop a log or the voters.
- Probation lasts no longer than `--repair-after`. So a node that is well as soon as it has fallen is up within the 5 s that it has beyond that.

Sparing every node that is about to go out was only thought through: a slow host would come and go once in each `--repair-after`, and never be repaired. So a node whose later fall lasts for nearly all of that time can still go out while it is well, in a cluster that can spare it. That costs a repair.

**Cost.** In a cluster of five hosts, a slow one comes and goes as it did in 0.3.0.

## Tests

`a_node_that_keeps_falling_is_up_at_once_unless_five_other_hosts_are` had waits of 0, 10 and 20 s before the fix. In `a_node_that_is_well_again_is_not_kept_down_until_it_goes_out`, the node went out. Bug 3701's tests are unchanged.

The later outside test's script no longer shows it on real nodes.
