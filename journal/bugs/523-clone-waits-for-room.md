# Bug 523: a snapshot that is taken on full drives can't be cloned, and the error blames missing nodes

Status: open.

Known issue: A snapshot that was taken while the drives were too full for its disk's write-back can be read, but not cloned until room is made. The command waits, and then wrongly says that too few nodes answer.

## How it showed

A tester of the core saw in the code that a clone waits as a reader did in [bug 522](522-snapshot-on-full-drives-cannot-be-read.md), and the simulator confirmed it.

## Cause

A clone's inode begins as its snapshot's stored one. That is written by the parent's checkpoint, which needs room. `stored_snapshot` waits for it until the command's deadline.

## What was tried

Nothing was built. A clone would have to read through its parent's writer, and couldn't make a checkpoint of its own until the parent had. A refusal that names the lack of room would be truer, but has to be made final against other tries of the same command.

## Tests

`a_snapshot_that_is_taken_while_the_drives_are_full_can_be_cloned` is expected to fail.
