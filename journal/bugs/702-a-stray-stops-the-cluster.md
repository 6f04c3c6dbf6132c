# Bug 702: One host from the other side of a restore stops every healthy node, and each is told to empty itself

Status: fixed.

## How it showed

An attack on [bug 700](700-later-files-after-a-restore.md)'s fix found it, on real processes. A backup was tried out of the cluster's reach, and later one real host was started on that tried folder. The other four stopped, and each said to start it with an empty folder and empty drives.
The same happened when a host that had missed a second restore, and was removed, booted with the longer leap. Nothing was lost, but following that advice would have given up every write since the backup.

## Cause

Bug 700's fix made a node stop as soon as any one peer had an epoch whose gap held its own. The lower of two histories is always in the higher one's gap, and that says nothing of which is the real one.

## Fix

A node that meets another history doesn't take it on, and logs the peer once. It stops only if three of its own voters are of another history (`membership/src/eras.rs`). Two losses can't make three.
The message names those voters, and says what to check before anything is erased.

A stray may run on, so nothing is taken from it. Its calls, answers, wishes and reports are refused, and its heartbeats don't count, so it is marked down. As a voter it counts as silent.
Each era is fetched on a timer of its own, so that a stray can't hide real news.

The fix first went by the distance between epochs' numbers, and the attack below was on that. [Eras](../eras.md) have replaced it, and also keep out a drill of a cluster that has had no epoch since its backup.

## Cost

A stray that fewer than three of its voters contradict keeps running, refused, until somebody stops it. That is always so in a cluster of three. Each node that it calls fetches its epoch and asks the voters, every two seconds.

## Tests

In `sim/restores.rs`: `hosts_that_start_on_the_folders_of_a_restore_drill_stop_nobody`, with one stray and with two, and `a_removed_host_that_missed_a_second_restore_stops_nobody`. Both fail without the fix. No existing test changed.
The tester's three cases, with real processes, no longer show the fault.

## Attack

A tester ran this fix and bug 700's on real processes, and compared some cases with a build that has neither. The drill, the second restore and the restore to before a move now stop nobody, and read well.

Ordinary moves and restores did no harm. In none of these was a node refused, or a read wrong:

- Ten moves of all folders in a row under load, with eight hosts and with three, with reboots and cuts during `confirm-voter`. Two of the eight started late each time. The epoch passed 2^32.
- Three voters' folders were moved while guests ran on other hosts, three times.
- All folders and all addresses changed at once, and two hosts started late.
- Five hosts went back to Monday, to Tuesday, to Monday again, and then to their original folders.
- Five hosts, and eight, were stopped in turn for their backups, restored, and all started before `confirm-voter`.

**One restore is worse off than with neither fix.** Ten idle hosts were backed up one after another, the voters first, and all were restored. `status` asked for `confirm-voter` once the voters ran, and it was given before the other five had started.
Four of those had a later epoch. They stopped at their start, and the disk wouldn't open, in three runs of three. With neither fix a second `confirm-voter` was enough, and all 64 blocks read well, in two of two.
Restoring all ten again, and starting them before the confirmation, gave all 64 too. But the message doesn't offer that. Emptying the four, as it advises, took `accept-loss`, and lost 2 of 64 objects.
It takes more than five hosts, an epoch between their backups, and a confirmation that is earlier than the runbook says. `confirm-voter` could ask for `--yes` while a member is silent.

A stray can also draw in a newcomer. A host that was emptied, and joined by way of a running stray, took on its epoch. It waited to be admitted even after the stray was wiped, until it was emptied again. The other three served on.

Both fixes are worth keeping: they turn silently overwritten writes into a stop, which the same backups can end. This fix changed no existing test.

Another tester switched the fix off, so that no epochs were a leap apart and one peer's word stopped a node. Both new tests then failed with "a stray has stopped a healthy node", and the other tests of restores passed.
