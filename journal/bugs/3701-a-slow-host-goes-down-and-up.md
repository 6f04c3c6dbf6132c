# Bug 3701: a slow host goes down and up again and again

Status: fixed.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), 26 running nodes on 13 machines were marked down 98 times, and one machine's 29 times. Each machine had 55 to 69% of its CPU withheld when it first fell, and its pings had a p99 of 4 to 13 s.
No node of any other machine was marked down. It began at a quarter of the peak rate. There were 154 epochs in 550 s, and up to 13 nodes were down or out at once. Once, a disk's log had no keepers to go on with.

`--repair-after` was 15 s, so some went out too. The default would have spared that.

## Cause

Marking such a node down is [by design](1582-a-fleet-falls-behind.md), and probably right: it is no use as a keeper or a holder. What is wrong is the return. A node is up again once it hears half of its neighbours, and is held down for 20 s at most.
While it is down it gets little work, so it may look well until it is up. That last part is a guess.

Every node then ranks all its partitions anew, twice, and begins its repair again ([bug 3700](3700-repair-falls-behind-among-slow-hosts.md)). `placement::Table::rank` was the top function of the nodes' profiles, with a sixth of the holders' CPU.

The simulator showed two ways back. A slow node finds all its peers slow, so it gives their answers slack that they don't give its own: it "heard its neighbours" at round trips of 3 and 4 s. And a host with quick moments came up in each.

## Fix

A node that was marked down while it ran asks to be up only once half of its neighbours answer within 1.5 s. After a second fall within ten minutes that must have lasted 10 s, and then 20, 40 and 60.
The node judges this itself, so no message changes, and a restart forgets it. It doesn't hold in a mass failure, or while three hosts or fewer are up. So one slow host among four still comes and goes.

| One host of 12, for ten minutes, with `--repair-after 60s` | Epochs before | After |
|---|--:|--:|
| Round trips of 3 s; 4 s; 5 s | 54; 55; 2 | 2; 2; 2 |
| 5 s for 8 s, then 0.2 s for 12 s, and so on (three seeds) | 46 to 49 | 6 at most |

**What it costs.** A healthy host that is paused or cut off twice within ten minutes stays down 10 s longer, and at worst a minute. After a reboot or a first fall it is up within 2 s, as before.
A host that stays slow now goes out, and its data is copied afresh.
So could one that was well again, which could stop a cluster of five. [Bug 4160](4160-probation-puts-a-well-host-out.md) and [bug 4282](4282-hiccups-keep-a-host-down.md) have since narrowed these rules.

**Not tried:** changing all of a host's nodes in one epoch, and ranking fewer partitions for each epoch.

## Tests

`a_host_that_stays_slow_*`, `a_slow_host_with_quick_moments_*` and `a_node_that_keeps_falling_*`, in `membership/tests/membership/detection.rs`.
