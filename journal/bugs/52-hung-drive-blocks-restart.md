# Bug 52: with one drive hung in a flush, a node can't be stopped or restarted

Status: partly fixed.

Harm: stop.

Known issue: If a node is killed or crashes while a drive hangs in a flush, it can't start again until the drive answers or is detached, or the host is rebooted. Stop such a node with SIGTERM, as `systemctl restart` does.

## How it showed

One of three drives hung, and was removed as the runbook says. After SIGTERM and SIGKILL, every new start said that the data folder was in use by another process.

## Cause

A thread that is in an uninterruptible fsync can't die. It shares the process's descriptors, so the locks on every folder, and the listening sockets, outlive the node.

## Fix

A node that is exiting looks for such a thread (`os/exit.rs`). If there is one, it starts a child that shares its descriptors, and closes them once the main thread has ended, and so has killed the rest.
An operation that is still under way keeps its own file open and locked, as io_uring's always could. A change of a name has no such lock, so a folder that has one under way stays locked.

## What is left

After SIGKILL or a panic no code of ours runs. A child that was always there wouldn't help, since systemd kills all of a unit's processes together. Each drive's calls would have to be in a process of their own, which wasn't built.
A node that starts itself again by `exec` still waits for the drive. The old process lingers until the drive answers, so systemd waits out its stop timeouts before it starts the new one; a real systemd hasn't been tried.

A node whose log device fails or hangs now [keeps running](../log-device.md), so that is no longer a reason to restart it. That changes nothing for one that is killed.

## Cost

Such a stop takes a second or two more. It needs Linux 5.9.

## Tests

`a_node_with_a_hung_drive_can_be_stopped_and_started_again` fails without the fix. The original script now finds the node running again.
`a_node_with_a_hung_drive_can_be_killed_and_started_again` is expected to fail. Like the other tests on real devices they need root, and run in `scripts/test devices`.

## Attack

A review ran the stop with io_uring, the usual engine (`a_node_whose_ring_waits_for_a_hung_drive_can_be_stopped_and_started_again`), and it holds. A thread that has given a ring a sync can't even begin to exit until that ends, but the drives' rings belong to the holder's thread, and the child watches the main one.
Once the child had gone, the old process held no descriptor, and only two locks, both on the hung device. The review read every call that changes a file or a name, and found none that could outlast its lock. By reading, a node that halts itself, like one that panics, leaves no child.
