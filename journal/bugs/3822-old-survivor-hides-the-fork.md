# Bug 3822: a node of 0.3.0 that runs on through a restore hides the fork

Status: open.

Harm: data.

Known issue: If a cluster's folders are restored while one host runs on, and any host still runs 0.3.0, `status` may show no two histories. Disks then read undone writes, or give errors for restored blocks. Stop every node before a restore, and empty any host that was left out before you run `accept-loss`. No test repeats it.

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

Only by reading. A keeper that never stopped voids the copies' notes. 0.4.0 makes an exception once three seats are lost on copies (`is_lost_to_a_restore`), and 0.3.0 doesn't.
So the survivor notes the log as stranded at its own end. `stranded_at` prefers such a note to the copies', and then nobody is a latecomer.

## Why it stays

It was found after the last changes of 0.4.0. It takes a restore that breaks the runbook's first step, in the middle of an upgrade.
An untried fix is to go by the copies' notes first while the log is lost to a restore. But a stranded note may have replaced those, and a node of 0.3.0 may lead the salvage.
