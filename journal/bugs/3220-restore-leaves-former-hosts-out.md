# Bug 3220: a restore leaves out the hosts that were removed or emptied since the backup

Status: open.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** If you restore every data directory and leave the anchors in place, the backups of hosts that were removed since are refused. `accept-loss` then turns blocks that only they have into errors, until you start each with `--rejoin`. If three hosts were emptied since, `confirm-voter` is refused too. In either case, delete every anchor before the restore.

## How it showed

[An outside test](../folder-checks.md) followed the runbook, which said to leave the anchors as they were. Five hosts were stopped and imaged, and later all five images were put back.

| In between | Then |
|---|---|
| Three hosts joined, and three of the five were drained and removed | The three said that they were removed, and exited. `confirm-voter` exited 3. After `accept-loss --yes`, 3.9 MiB of one of the four disks were errors. `--rejoin` on the three made health `ok`. |
| Three hosts' volumes were emptied in turn | `confirm-voter` was refused, and `status` offered to have a restored host emptied. `accept-loss --yes` gave up three restored hosts, of which one exited. Every block was there, since the other two rejoined with their objects. |
| One or two were emptied, or three joined | The backup came back whole. |

With every anchor deleted and every host rebooted, the first two came back whole too, with `confirm-voter` and `accept-loss`.

## Cause

An old folder takes the later epoch from [its anchor](../anchor.md). So the blocks and logs go back, and the list of members doesn't. Without anchors, as in 0.3.0, both do.

## What would fix it

No host can tell a restore that is meant from one that isn't, and keeping the later epoch is what stops ghosts. So it takes an operator's word to go back to the folder's epoch. Deleting the anchors is that word today, and the runbook says when to give it.

## Tests

`anchors::a_restore_takes_up_a_host_that_was_removed_since_the_backup` is expected to fail. `a_restore_without_anchors_takes_up_a_host_that_was_removed_since_the_backup` has the way out.
