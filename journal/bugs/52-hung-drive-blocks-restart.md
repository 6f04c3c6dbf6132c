# Bug 52: with one drive hung in a flush, a node can't be stopped or restarted

Status: open.

Known issue: while one of a node's drives hangs in a flush, the node's process can't end, even after `drive remove --force` and SIGKILL, and a new one finds the data folder in use. Leave the node running until the drive answers or has been detached, or reboot the host.

## How it showed

One of three drives hung, and was removed as the runbook says. After SIGTERM and SIGKILL, every new start said that the data folder was in use by another process.

## Cause

A thread that is in an uninterruptible fsync can't die. It shares the process's descriptors, so the locks on every folder, and the listening sockets, outlive the node.

## What was tried

No fix yet. Releasing the healthy folders and the sockets explicitly would serve for SIGTERM alone, and is safe only once all their operations have ended. After SIGKILL no code runs, so a whole fix
needs each drive's blocking calls in a task with a descriptor table of its own, or in another process.

## Cost

None.

## Tests

`a_node_with_a_hung_drive_can_be_killed_and_started_again` is expected to fail. Like the other tests on real devices it needs root, and runs in `scripts/test devices`.
A review ran it six times with that stage's filter. It failed as expected each time, and left no process, mount or loop device.
