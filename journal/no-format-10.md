# No node runs on format 10

## The problem

0.3.0 fixed many losses with new layouts and calls, and each fix was off until `cluster upgrade`. Twenty-two private constants, all equal to 11, chose between the fix and the old way. Two bugs that lose data ([2200](bugs/2200-damage-brings-an-undone-checkpoint-back.md) and [2401](bugs/2401-keeping-an-unfinished-branch.md)) were open for that reason, and so was part of [621](bugs/621-late-removal-after-refusal.md).

Raising `OLDEST_FORMAT` alone would strand hosts. 0.3.0 runs on format 10 until an operator raises it, and nothing makes them. The first host to get 0.4.0 would convert its folder, and find a cluster that it can't join.

## The choice

A folder is converted only on a peer's word or an operator's, and [the manual](../docs/upgrades.md#older-formats) has the table. Format 11 only added to 10, so a conversion changes one number in the membership record. The epoch's hash covers differences and not that number, so every host converts alike.

These were only thought through:

| Option | Why not |
|---|---|
| Run on format 10, and refuse the risky commands there | It keeps every fallback, and each new fix must be judged in one more format. |
| Convert unless a peer objects, as 0.2.0 did for format 9 | A host that is cut off at its first start hears no objection. |
| Let a peer of format 11 outweigh one of format 10 | One host that was converted by mistake, or a drill, would convert each host that restarts. In a cluster that really was upgraded, a node on format 10 catches up or stops within seconds. |
| Leave format 9 to convert unasked | Its host may have been away while the cluster went on to format 10. |
| Wait for a peer, and not exit | A rolling restart would show only a timeout. The service starts the node again anyway. |

## What a conversion doesn't agree on

No epoch records it, so one epoch can have format 11 on some hosts and 10 on others. Reading the design for that found two holes, and each has a test in the simulator's `conversions`:

- A host that was left on 0.3.0 would follow the converted cluster's differences, and write format 10 for ever. So each difference in format 11 restates the format, at a cost of two bytes.
- A host that was converted on a false word would follow the old cluster's differences, and write format 11 beside it. So it refuses a peer that is ahead of it in format 10, and stops once most voters are.

If that host is a voter, and proposes an epoch before it meets a later one, it raises the whole cluster to format 11. That locks out any member on 0.2.0, and loses nothing.

The first version asked its peers only once. In the simulator, hosts that were all restarted just after `cluster upgrade`, before some had stored it, exited because nobody was listening yet. It now asks for 5 s.

## On real processes

With 0.3.0's release binary and a debug build of this change, on four cores:

| Trial | Result |
|---|---|
| The audit's `upgrade` scenario, one seed, over vhost-user | Passed: 1,198,977 requests, 18 faults, and a longest stall of 9.7 s. |
| Six nodes of 0.3.0 on 0.2.0's kept folders, in format 10 | `cluster restart` refused. One node that was started by hand exited, with and without `--convert`, and no file of its folder changed. It went back to 0.3.0, and health was `ok`. |
| The same cluster after `cluster upgrade` | All six went to 0.4.0, back, and forward to format 12. Three disks had the same checksum at each stage. |

No binary of 0.2.0 or 0.1.0 was run beside it.

## What stays

Nodes still answer format 10's calls, which are part of format 11's record: a host of 0.3.0 that was away sends them until it has caught up.
