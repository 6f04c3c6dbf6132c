# Bug 1060: 600 nodes on 32 cores miss the goal after a power cut

Status: open.

Known issue: with 600 nodes and 19,000 reserved disks on one 32-core machine, no disk was served in the first 109 s after a power cut, where the goal is 99% within 60 s. The load generator may be part of the cause. No request failed, and no node was marked down.

## How it showed

In two runs of `scripts/starve power-cut --nodes 600 --disks 19000` at 3669c76b. In the first, none was served in 157 s. In the second, half were after 148 s, when the run ended.
The goal is for 40,000 disks, but one process holds every guest's connection, and the machine allowed it 20,000 open files.

## Cause

Unknown. The second run kept its logs:

- It doesn't look like [the old collapse](../short-of-cpu.md). Epochs were agreed, and about 404,000 connections were opened, of which a full mesh takes 359,400.
- The guests' own process was stalled. Its first report, due after 10 s, came after 68 s, and nodes closed 18,146 of its connections.
- Keepers adopted 17,969 logs, counting the set-up, and gateways took 13,113 over.
- All 32 cores were busy throughout, and the mesh took about 100 s to form. Each node compares its copies with nearly every other after a start.

## What to try

Give the guests cores and a source address of their own, since they share one range of ports with 360,000 connections. If the wait remains, hold comparisons back until a node's takeovers have ended.

## Tests

None is small enough for the test suite. That command exits 1.
