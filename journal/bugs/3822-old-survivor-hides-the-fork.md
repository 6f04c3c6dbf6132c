# Bug 3822: a node of 0.3.0 that runs on through a restore hides the fork

Status: partly fixed.

Harm: data.

Known issue: Release 0.3.0 doesn't notice that its host was restored. If you restore hosts that still run it, and another host keeps running, undone writes can come back, and restored blocks can give errors. That takes a disk with fewer than three restored keepers on 0.4.0, or with data on restored hosts that run 0.3.0. Stop every node before a restore. If one was missed, stop it and restore again.

## How it showed

[An outside check](../outside-comebacks.md) backed up five hosts of 0.4.0 beside one of 0.3.0, and let guests write for 12 s. It restored the five beside their anchors, while the sixth and its guests ran on.

In 7 runs of 7 `status` named no fork. So `accept-loss --keep` was refused, and `Next` was a plain `accept-loss`. After its `--yes`, 2 disks of 6 read the undone writes, and 3 or 4 had errors in blocks that the backup had whole (4 runs of 4).

| If instead | Then |
|---|---|
| the sixth host was emptied before `accept-loss` | The backup was whole (2 of 2). |
| it ran 0.4.0, in either format | The fork was shown, and the backup was whole. |
| there had been a power cut since the backup | The same, since it had another branch. |
| the restored hosts ran 0.3.0 | Disks opened unasked, and emptying the sixth came too late: the same harm, in 2 runs of 2, and in 2 of 2 with every host on 0.3.0. That is [bug 1728](1728-later-folder-is-taken-up.md), which that release has. |

## Cause

A keeper that never stopped voids the copies' notes. 0.4.0 makes an exception once three seats are lost on copies (`is_lost_to_a_restore`), and 0.3.0 doesn't.
So the survivor notes the log as stranded at its own end. `stranded_at` preferred such a note to the copies', and then nobody was a latecomer.
The simulator confirms it: with only that exception off on the survivor (`OlderNodesVoidCopies`), `status` names no fork.

## Fix

1. Once three seats are lost and three keepers with no seat have notes, the log ends no later than their notes say. That outlasts their reboots, the survivor's upgrade, which keeps its note, and `cluster upgrade`. The fork then shows, so both releases refuse a plain `accept-loss`.
2. A node of 0.4.0 refuses any `accept-loss` while a node of 0.3.0 keeps a forked log, since that one's salvage would take up its own tail. The way out is to upgrade it, or empty it.
3. In a salvage that does go ahead, nodes of 0.3.0 come last, and only once the others are done.
4. `--keep` may be sent through the node of 0.3.0, which has none of those rules. So a keeper that has found a fork, or has a stored note, answers that node's fence with an impossible generation. 0.3.0 takes that for silence, and salvages nothing while a keeper is silent. The other keepers then salvage the log.

5. While a salvage's branch hasn't begun, the log ends where that salvage's seats do. So one that is cut short leaves a fork, and no takeover finishes it from the side that was given up.

Rules 2 to 4 act only beside an older release.

The first fix lacked rule 5, kept rule 1 only in format 11, and rule 4 only once a keeper had found the fork. Two readings found those three gaps, and the tests below show them. A third found bugs [4000](4000-old-survivor-writes-back.md) and [4001](4001-reboot-hides-a-survivors-fork.md).

| Option | |
|---|---|
| Only refuse `accept-loss` | Only thought through. The survivor's note outlasts its upgrade, so emptying it would be the only way out, and nothing would say which host that is. |
| Prefer the copies' notes, and never replace them | Only thought through. Later folders could then replace all but two, and complete the log, which is bug 917. |
| Refuse `cluster upgrade` while a fork is pending | Only thought through. No report shows a fork in the seconds after its keepers' restarts. |

## Tests

The simulator's `left_out::older_survivor` takes each way out. Three of its tests fail with `TrustOlderNodes`, which turns the rules off. No test fails for the third rule alone, as far as is known. The model of histories has no older release and no salvage that is cut short, so it lacks these rules.

| Test | Fails without |
|---|---|
| `raising_the_format_hides_no_fork` | rule 1 in format 12 |
| `a_salvage_that_is_cut_short_is_not_finished_from_its_history` | rule 5, or the stored note in rule 4 |

With the first fix, real processes with busy guests showed the fork in every run.

| Way out | Runs | The backup was whole in |
|---|--:|--:|
| Upgrade the survivor, then `--keep` | 4 | 3. The other is [bug 3890](3890-old-survivor-costs-restored-blocks.md). |
| `--keep` through the survivor | 2 | 2 |
| Empty the survivor, then a plain `accept-loss` | 1 | 1 |

## What is left

Both variants are bugs of 0.3.0's own code, on restored hosts that still run it. 0.4.0 fixes both on every host that runs it.

| Variant | In 0.3.0 it is | Expected failure |
|---|---|---|
| Fewer than three of a log's restored keepers run 0.4.0. The disk opens unasked, with the survivor's undone writes. | [bug 1728](1728-later-folder-is-taken-up.md) | `it_brings_nothing_back_beside_two_restored_keepers_of_its_release` |
| A restored holder runs 0.3.0. It frees blocks by the survivor's checkpoint, or takes its write-back. A block is lost if that happens to every restored copy. | bugs 1728 and [3522](3522-survivor-s-checkpoint-frees-restored-blocks.md) | `it_costs_no_block_whose_restored_homes_run_its_release` |

**No keeper of 0.4.0 can close the first.** 0.3.0 has no anchor, so its restored keepers answer as they would after a power cut. Say that S is the survivor, A and B run 0.4.0, and C and D run 0.3.0.
In one past, A to D are restored. In the other, a write is saved on S, A and B, the power fails on A to D, and only A and B go back. That is two losses, so the disk must serve S's write with no operator.
The five give the same answers in both. Hosts that don't keep the log may show that more have gone back, but a cluster of five has none.

**No code of 0.4.0 takes part in the second.** The holder reads the mark from the survivor's keeper, or is sent the change by its gateway, and both run 0.3.0. Nodes of 0.4.0 could only refuse to list it, which would stop every rolling upgrade that meets a power cut.
