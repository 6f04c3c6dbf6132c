# Bug 3890: a node of 0.3.0 that runs on through a restore can cost restored blocks

Status: fixed.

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

**So it needs a survivor of 0.3.0, if that is right.** One of 0.4.0 gives no mark in a new era until enough keepers have shown their seats, and bug 3522's test has this reboot. The simulator's older survivor kept that rule, which is why bug 3822's tests passed.
The disk need not be the survivor's own, as long as it keeps the log. Nor is the reboot needed where an anchor misses the restore.

| Earlier guess | Against it |
|---|---|
| The survivor's write-back replaced the blocks in place | They would be *gone* in the old object, not damaged in a new one, and all over the disk. Its writer had also lost the log 17 s before the holders were listed. |
| Repair copied the survivor's blocks | It did, but a fill replaces nothing, and removes no staged object. |

## Fix

Until `cluster upgrade`, `read_mark` always looks at all the keepers, as it does on a host that knows of its restore. That costs a poll and a second read for each mark, only in format 11.

| Option | |
|---|---|
| The same, only if the mark came from a keeper of 0.3.0 | Only thought through. It is free once every host is upgraded, but a restored epoch may be wrong about a host's release. |
| Keep the sign of a start behind the anchor until health has been `ok` | Only thought through. It needs a stored flag, and misses restores that the anchor misses. |

A restored holder that itself runs 0.3.0 still believes the survivor. That is bug 3522 in that release's own code, which [bug 3822](3822-old-survivor-hides-the-fork.md#what-is-left) lists and tests.

## Tests

The simulator's older survivor now rules a restore out only once, as 0.3.0 does. `left_out::older_survivor::its_checkpoint_frees_no_restored_block_once_the_holders_have_rebooted` backs up a staged write of 32 blocks, overwrites 21, restores, reboots and waits five minutes.
Without the fix that write is lost, which bears the inference out. The model `late_writers` has a counterexample without `HolderAsksInOlderFormat`. The fix wasn't run on real processes.
