# Bug 3890: a node of 0.3.0 that runs on through a restore can cost restored blocks

Status: open.

Harm: data.

Known issue: If a cluster's folders are restored while a host that still runs 0.3.0 runs on with busy disks, some restored blocks of those disks may give errors, even once the backup's side is kept or that host is emptied. Stop every node before a restore. If one was missed, stop it and restore again. No test repeats it.

## How it showed

In one real run of seven, with the fix of [bug 3822](3822-old-survivor-hides-the-fork.md). Five hosts of 0.4.0 were restored beside one of 0.3.0, n1, which served four busy disks. They were confirmed and rebooted, the survivor was upgraded, and the backup's side was kept.

No undone write was read. But 21 blocks of one disk were damaged on all three homes, two of which had been restored, and `status` and `check` named them.
Two more runs of the very same steps were whole. So were two with every host on 0.4.0, one in each format.

## What the logs show

A model read the nodes' logs, the guests' records and both releases' code, and ran nothing. The folders were not kept, and audits log nothing.

| At | |
|--:|---|
| 12.9 s | The guest's write of blocks 960 to 991 is answered. At 128 KiB, it is of the size that is staged. |
| 13.0 s | The nodes are stopped for the backup. |
| 15 to 29 s | Undone writes replace 21 of those 32 blocks. **These are the 21 that were lost.** Hundreds of the disk's other blocks are replaced too, and none of those was lost. |
| 30 to 43 s | The five start on their backups, each behind its anchor. |
| 73.4 s | They start again after a reboot, and none is behind its anchor. |
| 74.3 s | An epoch lists them. |
| 109.2 s | The survivor stops for its upgrade. |
| 118.6 s | The salvage has ended. A second later the homes n1, n2 and n5 report the damage, in `d108/s0@364/bcdbcf1e8d027aea4`. |

That object is of the branch that the salvage began, and the disk had had about 360 writes at the backup.

## Cause

**Nearly sure: a staged write lost its staged object.** Only a writer that inherits a pointer stores blocks as damaged (`write_off_from_slot`), and only once every member lacks the staged object.
So the write was in the restored log's tail. The new writer found 11 of its blocks where the survivor's write-back had moved them, and the other 21 had been replaced there.

**Inferred: the restored holders freed it, by the survivor's checkpoint.** That is [bug 3522](3522-survivor-s-checkpoint-frees-restored-blocks.md), and from 74 to 109 s none of its three rules applied:

- The first has a holder doubt marks while it is unlisted, or if this process started behind its anchor (`may_have_been_restored`). The reboot ended the one, and the epoch the other.
- The other two are the keeper's. One of 0.3.0 gives out its mark for as long as it has run since hearing a writer (`rule_out_restore`).

`find_mark` tries up to three keepers at random, so about half of those audits would get the undone checkpoint, by which the staged object is dead.
A holder audits just that object whenever it offers it to a home that lacks it, as the survivor did, until its first round of audits has ended. That round waits up to 5 s for each disk that gives no mark. This would explain why the disk's older blocks were spared, but the same checkpoint would free those too, in a copy that has been filled from the survivor's.

**So it needs a survivor of 0.3.0, if that is right.** One of 0.4.0 gives no mark in a new era until enough keepers have shown their seats, and bug 3522's test has this reboot. The simulator's older survivor keeps that rule, which is why bug 3822's tests pass.
The disk need not be the survivor's own, as long as it keeps the log. Nor is the reboot needed where an anchor misses the restore.

| Earlier guess | Against it |
|---|---|
| The survivor's write-back replaced the blocks in place | They would be *gone* in the old object, not damaged in a new one, and all over the disk. Its writer had also lost the log 17 s before the holders were listed. |
| Repair copied the survivor's blocks | It did, but a fill replaces nothing, and removes no staged object. |

## The test to write

In `left_out::older_survivor`, with a switch that makes the older node's `rule_out_restore` true once it has heard a writer:

1. Choose a survivor that keeps the log and is a home of the slot. Stage a write of 32 blocks, and copy the drives before its write-back.
2. Overwrite some of those blocks and some older ones, and let that be written back.
3. Restore the others beside their anchors, and confirm the voters. Reboot them, and confirm again if asked, so that they are listed.
4. Wait five minutes, for many rounds of audits. The staged object must still be on the restored homes.
5. Upgrade the survivor, keep the backup, and read every block.

It should pass without the switch, and without the reboot. If it fails with every node on 0.4.0, the inference is wrong.

## Fixes to try

| Fix | Cost |
|---|---|
| `read_mark` also looks at all the keepers while any member may run 0.3.0, which is until `cluster upgrade` | One condition. A poll and a second read for each mark, only in format 11. Try this first. |
| The same, only if the mark came from a keeper of 0.3.0 | Nothing once every host is upgraded. `find_mark` must say who answered. |
| Keep the sign of a start behind the anchor until health has been `ok` | A stored flag, and it misses restores that the anchor misses. |

None helps a restored holder that itself runs 0.3.0.

## Why it stays

It was found minutes before the last change of 0.4.0.
