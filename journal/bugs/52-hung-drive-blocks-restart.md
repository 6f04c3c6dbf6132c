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

After SIGKILL no code of ours runs, and after a panic none should. Two ways round that [were tried](#tried-for-a-killed-node), and neither was kept. Each drive's calls would have to be in a process of their own, which wasn't built.
A node that starts itself again by `exec` still waits for the drive. The old process lingers until the drive answers, so systemd waits out its stop timeouts before it starts the new one; a real systemd hasn't been tried.

A node whose log device fails or hangs now [keeps running](../log-device.md), so that is no longer a reason to restart it. That changes nothing for one that is killed.

## Tried for a killed node

These are trials of a small C program, and not of a node, on Linux 7.3. It had a listening socket, a lock on a healthy folder and on a file there, and a locked file on a frozen ext4, in whose `pwrite` one thread was stuck.

- **A child from the start.** It shares the descriptors, waits for `PR_SET_PDEATHSIG`, and closes them all.
- **A table of its own** for the thread that calls the drive. It calls `unshare(CLONE_FILES)`, and borrows the one descriptor that it needs by `pidfd_getfd`.

| Were the port and the healthy locks free? | As it is | A child | A table of its own |
|---|---|---|---|
| After SIGKILL of the process | no | yes | yes |
| After SIGKILL of its whole group, as from `systemctl kill` | no | **no** | yes |
| After `abort` | no | **no** | **no** |
| After `abort`, with `PR_SET_DUMPABLE` off | no | yes | yes |
| With no drive hung: after `exec` | yes | **no** | yes |
| With no drive hung: when `waitpid` returned, of 200 kills on a busy machine | 200 | **38** | 200 |

The hung file stayed locked in every case, as it must.

- **The child harms the usual case.** A restart straight after a kill would race with it for the ports.
- **A crash needs core dumps off,** and a limit of zero on their size isn't enough. Probably the dump first waits for every thread to stop.
- **A table of its own works, but only for blocking calls.** With io_uring, the usual engine, it is the keeper's or holder's own thread that can't exit, and those have sockets. That is from [the review below](#attack), and wasn't run here. Each drive's ring would need a thread with such a table, which adds a hand-over to every sync, and each file that it opened would have to be passed back.

## Cost

Such a stop takes a second or two more. It needs Linux 5.9.

## Tests

`a_node_with_a_hung_drive_can_be_stopped_and_started_again` fails without the fix. The original script now finds the node running again.
`a_node_with_a_hung_drive_can_be_killed_and_started_again` is expected to fail. Like the other tests on real devices they need root, and run in `scripts/test devices`.

## Attack

A review ran the stop with io_uring, the usual engine (`a_node_whose_ring_waits_for_a_hung_drive_can_be_stopped_and_started_again`), and it holds. A thread that has given a ring a sync can't even begin to exit until that ends, but the drives' rings belong to the holder's thread, and the child watches the main one.
Once the child had gone, the old process held no descriptor, and only two locks, both on the hung device. The review read every call that changes a file or a name, and found none that could outlast its lock. By reading, a node that halts itself, like one that panics, leaves no child.
