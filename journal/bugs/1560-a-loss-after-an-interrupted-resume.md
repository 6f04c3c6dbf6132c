# Bug 1560: one loss after a resume that was cut short takes `accept-loss`

Status: open.

Harm: stop.

Known issue: If the power fails again in the seconds in which a cluster resumes without some hosts, and a host that had resumed loses its folder, some disks can stay stopped when all are back. `status` speaks of two histories, though nothing was restored. Empty no host, and run `kelpie cluster accept-loss --keep` with every node. A stray that turns up after a resume can likewise make the absent hosts count as lost.

## How it showed

In [an attack](../attack-on-repeated-resumes.md), in the simulator. Of 60 random runs with repeated resumes and two lost folders, 2 ended with a stopped log. Those two weren't traced.

A script needs only one loss. n0, n3 and n4 resume, the power fails, n4 is emptied, and all five start. With syncs of 100 ms, the disk waited at 8 of 74 instants of the second cut: 0.4 s for its own log, and 0.4 s for its shard of the catalog.
After `accept-loss --keep` with every node, it had its last saved writes in all 8.

## Cause

Absent keepers [count as losses while the roster is provisional](../../docs/log.md#resuming), since a commit may not have reached all three that went on. Two of them and the emptied one make three.
The absentees are on the parent branch, so the log looks like [a fork](../forks.md). The model of histories allows this stop (`may_stop_for_absentees`).

## What was tried

Nothing. [Bug 1600](1600-absent-hosts-count-as-losses.md) says why the rule is needed.

## Tests

`resuming::a_disk_bears_one_loss_after_a_resume_that_was_cut_short` is expected to fail. It first checks that `accept-loss --keep` ends the wait, with the last write.
