# Bug 3822: a node of 0.3.0 that runs on through a restore hides the fork

Status: partly fixed.

Harm: data.

Known issue: A host that still runs 0.3.0, and runs on while the others are restored, can bring undone writes back and turn restored blocks into errors. That takes a log with fewer than three restored keepers on 0.4.0, an `accept-loss` that is cut short or is sent through that host before `status` shows two histories, or a `cluster upgrade` before the choice. Stop every node before a restore. If one was missed, stop it and restore again. No test repeats it.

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

1. In format 11, once three seats are lost and three keepers with no seat have notes, only their notes count. That outlasts their reboots, and the survivor's upgrade, which keeps its note. The fork then shows, so both releases refuse a plain `accept-loss`.
2. A node of 0.4.0 refuses any `accept-loss` while a node of 0.3.0 keeps a forked log, since that one's salvage would take up its own tail. The way out is to upgrade it, or empty it.
3. In a salvage that does go ahead, nodes of 0.3.0 come last, and only once the others are done.
4. `--keep` may be sent through the node of 0.3.0, which has none of those rules. So a keeper that has found a fork answers that node's fence with an impossible generation. 0.3.0 takes that for silence, and salvages nothing while a keeper is silent. The other keepers then salvage the log.

The first rule acts only in format 11, and the others only beside an older release. With the fix off and on, 14 seeds of 14 had the same traces, 8 of them with `--restores`.

| Option | |
|---|---|
| Only refuse `accept-loss` | Only thought through. The survivor's note outlasts its upgrade, so emptying it would be the only way out, and nothing would say which host that is. |
| Prefer the copies' notes, and never replace them | Only thought through. Later folders could then replace all but two, and complete the log, which is bug 917. |

## Tests

The simulator's `left_out::older_survivor` takes each way out. Three of its tests fail with `TrustOlderNodes`, which turns all four rules off, and the fourth is an ordinary loss beside an older node. No test fails for the third or fourth rule alone, as far as is known, and the model has no older release.

Real processes, with busy guests, showed the fork in every run.

| Way out | Runs | The backup was whole in |
|---|--:|--:|
| Upgrade the survivor, then `--keep` | 4 | 3. The other is [bug 3890](3890-old-survivor-costs-restored-blocks.md). |
| `--keep` through the survivor | 2 | 2 |
| Empty the survivor, then a plain `accept-loss` | 1 | 1 |

## What is left

By reading only: restored hosts that run 0.3.0 keep their seats, so with fewer than three restored keepers of 0.4.0 this is still [bug 1728](1728-later-folder-is-taken-up.md) as that release has it. And a salvage that is cut short has new seats, so the survivor's note counts again unless it has been upgraded and has looked at the log since.

A second reading, by a model that didn't write the fix, found two more, and tried neither:

- The first rule ends with `cluster upgrade`, which a fork doesn't stop. The upgraded survivor replaces its note only after a look that every member answers. If the format is raised first, the old note counts again.
- The fourth rule acts only once a keeper has found the fork. A plain `accept-loss` through the node of 0.3.0 meets no rule before then.
