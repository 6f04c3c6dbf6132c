# Bug 523: a snapshot that is taken on full drives can't be cloned, and the error blames missing nodes

Status: partly fixed.

Harm: error.

Known issue: **Full drives.** A snapshot that was taken while drives were too full for its disk's write-back can be read and backed up. It can't be cloned, compared with another, or sent to a mirror that has an earlier one: the command waits about 20 s, and is refused with that reason. Make room, and repeat it.

## How it showed

A tester of the core saw in the code that a clone waits as a reader did in [bug 522](522-snapshot-on-full-drives-cannot-be-read.md), and the simulator confirmed it.

## Cause

A clone's inode begins as its snapshot's stored one. That is written by the parent's checkpoint, which needs room. `stored_snapshot` waited for it until the command's deadline, and then said that too few nodes answer.

## Fix

Only the answer. If the parent's write-back still lacks room near the deadline, the clone is refused with `NoRoomForSnapshot`. The catalog makes that final against other tries of the same command, as it does other refusals of a clone.

## What is left, and why

A clone would have to read through its parent's writer, and couldn't make a checkpoint of its own until the parent had. That wasn't built. Nor was a diff of two snapshots through the tail, which needs a new call.
Both change what a clone or a diff reads, where a mistake gives wrong answers. The refusal is true, and changes nothing.

## Cost

Protocol: a new refusal, and a flag in a disk's description.

## Tests

`a_clone_that_finds_no_room_says_so_and_is_made_once_there_is_some` fails without the fix. `a_snapshot_that_is_taken_while_the_drives_are_full_can_be_cloned` is expected to fail.
The swarm accepts the refusal only if the drives were full during the command.

## Attack

A tester ran it on real processes. The clone was refused after 19 s with the new reason, left no disk behind, and succeeded when repeated with room. Room that came after 10 s let the first command succeed. An older snapshot could be cloned meanwhile. Every late snapshot's clone read right.

The swarm's `clone_disk` was read. From when drives are filled until the cluster is calm again, it accepts the new refusal, and `Superseded` on a repeat. That is somewhat wider than "while the drives are full", as it is for a detach. Otherwise it is as strict as before.
