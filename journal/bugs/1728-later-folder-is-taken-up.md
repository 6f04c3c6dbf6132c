# Bug 1728: one later folder brings undone writes back, and turns restored blocks into errors

Status: fixed.

Hosts that are restored without [their anchors](../anchor.md) have lost their logs, so no disk goes on unasked, and a later folder is one side of a fork. That holds beside a keeper that never stopped too: once three seats are lost on copies, the log needs a salvage anyway, and the exception for such a keeper no longer applies (`log/src/forks.rs`). With whole hosts, the undone writes still come back, which is [bug 3000](3000-hosts-that-go-back-whole.md).

That left the gateway of a node that runs on through the restore. It was still the disk's writer, and the holders took its write-back of committed writes, which replaced restored blocks in place. Those gave errors until a second restore.

Holders now fence such a writer, with no new message or field. The model `late_writers` has a counterexample without any one of the three rules:

1. A writer sends changes, or orders to free, only in an epoch in which its keepers have confirmed it. Restored keepers have new incarnations, and confirm nobody.
2. A holder takes none until an epoch lists its node's incarnation.
3. Nor then any that names an earlier epoch. An order to free names none, so its sender drops it once the holder's incarnation has changed since the proof.

Confirming before each checkpoint was only thought through: it costs two calls each time, and a writer that pauses after the confirmation still gets through. So was fencing only holders whose anchors accuse them, which would depend on noticing the restore.
The rules cost one confirmation for each session and epoch, and a rebooted host takes write-back only once the voters have listed it. A gateway of 0.3.0 doesn't keep the first rule, which is [bug 4000](4000-old-survivor-writes-back.md).

`a_later_folder_brings_nothing_back_beside_hosts_whose_anchors_stayed` and `a_node_that_never_stopped_brings_nothing_back_and_a_second_restore_is_whole` are tests, and `a_node_that_never_stopped_overwrites_no_restored_block` was the expected failure. The pauses of rules 2 and 3 are tested only in the model.

These rules guard only against write-back. The node's checkpoint also had restored blocks freed, which is [bug 3522](3522-survivor-s-checkpoint-frees-restored-blocks.md). Its writer also gave its history to restored keepers, which is [bug 3520](3520-survivor-seats-restored-keepers.md), and erased their logs, which is bugs [3521](3521-survivor-erases-an-earlier-branch.md) and [3600](3600-survivor-points-restored-homes-away.md). The rest of this page is from before the anchor.

## How it showed

An outside test of suspected bugs copied seven hosts while all were paused, so that their later folders were of the backup's epoch. Six were restored and confirmed. 35 s later the seventh, no voter, started on its later folder.

Of 8 disks, 4 or 5 read the undone writes, with health `ok` and `check` passing (2 runs of 2). If those writes had been written back, 8 or 9 blocks of 32 also gave EIO, and `check --repair` called them lost, though the backup had them whole (3 of 3). That breaks promise D24.

## Cause

After a restore, a log's first takeover waits for every member, so no new branch has begun when the late host starts.
Its folder then counted like any keeper's, and the takeover took the highest mark and the records after it. That mark names versions which the restored holders never had.

## Fix

A keeper that starts on a copy of its folder notes that in each of its logs, with how far the log went. The note lasts until the log has a writer again, whatever restarts come between.
If three keepers have such notes, a folder that has more than all of them is a side of a [fork](../forks.md). The disk waits, and `status` names the host. Emptying it or restoring it ends the wait with the backup whole, and `accept-loss --keep` chooses either side.

| Option | |
|---|---|
| Drop the later folder's records unasked | Only thought through. Three hosts that were restored beside two sound ones have the same bits, and there those records are the saved writes. |
| Have the confirmation record who was on a copy | Only thought through. It changes the epoch's format, and a later folder that votes starts before the confirmation. |
| Go by what the running processes know of their starts | Only thought through. The sign goes once an epoch lists them, so a reboot during the wait would lose it. |
| A note in each log | Built. It takes the place of the note of a stranded log, under an id that no branch has. 0.2.0 stores such a note and takes it for void, so no format changed. |

The first draft also stopped a disk of which three keepers were restored while the other two ran on, and an older test caught that. A restore of the cluster stops every node, so a keeper that has run since the log's last writer now voids the rule.
The second counted copies only if they filled three seats of the highest roster, which the model never did. An outside test drained a host after the backup, and two later folders got through. Now they also count unless three keepers are no copies.

It costs an operator's choice where there was none: if every keeper of a log has restarted, three or four are on copies, and another has a record that those lack. That can be a write which was never answered, if folders were [moved by copying](2279-moved-folders-fork-busy-disks.md).

Snapshots of volumes make no notes. But a checkpoint is committed on three keepers, so one that fewer have reached shows that some went back. Only then does the takeover ask the holders for what it names.
After two losses they have it, and the disk goes on. If [all nodes together](2277-one-rollback-forks-a-sound-disk.md) lack some block, the takeover has the keepers note the fork, by a message that is new in format 11.
We first thought that this would put a walk of the inode after every power cut, but no plain power cut leaves such a checkpoint. Snapshots that were made host by host can, and such a disk now waits for `accept-loss --keep` where it used to open with errors.

## What is left

**A log's tail, after snapshots of volumes.** Take a write that is saved on n1, n2 and n3, a power cut, and n1 and n2 going back to snapshots from before the write. That is two losses, so the disk must serve n3's write with no operator.
The keepers have the same bits if all hosts but n3 are restored. So undone records in a log's tail can't be kept out.

Those records can be deletions, or pointers to staged writes that the restored holders lack, so they can cost blocks too. The holders aren't asked before `cluster upgrade`, and their answer is unknown while a member is away. The takeover then goes on as it used to, since with two losses it must.

**A host that was never stopped** has the bits of the older test's sound keepers. **Backups that were made host by host** may have a log on fewer than three hosts, which is too few notes. Both were only reasoned.

## Tests

`left_out::` in the simulator takes each way out and reads every block. Its first two tests were expected failures, in a form that asked for the backup with no operator. So was `a_later_folder_destroys_no_block_that_snapshots_of_volumes_restored`. `a_later_folder_brings_back_no_write_that_snapshots_of_volumes_undid` is expected to fail.
The model's `histories_left_out` holds, and serves an undone write without `NoteCopies`. It has no holders, so it lacks the second rule. `--restores` leaves a host out of some restores.

The outside test no longer shows either harm. It takes a disk that waits for a pass, so a copy of it went on to empty the host, and read all 32 blocks as the backup had them.

`power_cuts::snapshots_of_volumes_that_were_made_in_turn_bring_back_nothing_undone` is this very case, and required every disk to open unasked. It now chooses the earlier side for those that are forked, once it has checked the others.
