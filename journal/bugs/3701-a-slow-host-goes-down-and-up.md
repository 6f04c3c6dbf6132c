# Bug 3701: a slow host goes down and up again and again

Status: open.

Harm: error.

Known issue: A host whose answers take seconds is marked down and up again every 10 to 30 s. Each change makes an epoch, and work for every node. No test repeats it.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), 26 running nodes on 13 machines were marked down 98 times, and one machine's 29 times. Each machine had 55 to 69% of its CPU withheld when it first fell, and its pings had a p99 of 4 to 13 s.
No node of any other machine was marked down. It began at a quarter of the peak rate. There were 154 epochs in 550 s, and up to 13 nodes were down or out at once. Once, a disk's log had no keepers to go on with.

`--repair-after` was 15 s, so some went out too. The default would have spared that.

## Cause

Marking such a node down is [by design](1582-a-fleet-falls-behind.md), and probably right: it is no use as a keeper or a holder. What is wrong is the return. A node is up again once it hears half of its neighbours, and is held down for 20 s at most.
While it is down it gets little work, so it may look well until it is up. That last part is a guess.

Every node then ranks all its partitions anew, twice, and begins its repair again ([bug 3700](3700-repair-falls-behind-among-slow-hosts.md)). `placement::Table::rank` was the top function of the nodes' profiles, with a sixth of the holders' CPU.

## Untried

A hold that goes on doubling, to minutes; a return that needs round trips near the others'; and changing a host's nodes in one epoch.
