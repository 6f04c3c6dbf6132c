# Bug 1726: ghosts go on serving beside the real members

Status: partly fixed.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** Nodes on copies of the cluster's data directories can stop the real cluster. A test restore on the real network does that if it has three hosts of its own, or copies of three absent members, and the real cluster has lost power since. So do three hosts that start on old data directories while half of the real hosts are down. Stop those nodes, and run `kelpie cluster confirm-history`.

## How it showed

An outside test of the project's own suspicions started the real members 8 s after five ghosts. The ghosts went on giving old blocks, and said `ok`. fa0616ac had stopped them.

## Cause

Since eras, a node stopped only if three of its own voters differed from it, and a ghost's voters are ghosts.

## Fix

A node that is [superseded](../../docs/internals/epochs.md#meeting-another-history) serves nothing and erases nothing. Bugs [2232](2232-a-minority-serves-beside-the-rest.md) and [2233](2233-confirm-history-revives-a-ghost.md) were gaps in that rule.
What ghosts serve before three real hosts answer is still stale: that is [bug 136](136-five-voters-rolled-back-with-former-ones.md). A drill of three hosts on the real network keeps health from being `ok`.

## What is left, and why

Five hosts are backed up. One history takes in three new hosts, and removes three of the five. The other goes on from the backup after a power cut. The three newcomers then meet the five.

If the first history was real, the five are ghosts, and must stop. If it was a drill, they are the cluster, and should go on. No bit on any drive and no message differs, so they do the same in both, and right data comes first.

The rule that never yields was run, and is what 0.2.0 has: its ghosts serve stale blocks. Telling a copy from its original by their addresses was only thought through. A cluster may move to new machines while the old ones keep their folders, so that would leave ghosts running too.

## Tests

The model of rivals runs the shipping rule, over strays, drills and ghosts. The real cluster stops only in states in which, with the two names swapped, ghosts must. Each takes three running hosts whose originals take no part in the real cluster. So neither two strays nor copies of running members ever stop it.

`rivals::ghosts_stop_for_good_once_three_real_hosts_answer` fails with the yielding taken out. `a_drill_with_three_hosts_of_its_own_does_not_stop_the_real_cluster` is expected to fail, and first checks the way out.
