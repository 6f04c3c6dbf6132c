# Bug 3202: a node of 0.3.0 refuses the name that 0.4.0 prints for its socket

Status: open.

Harm: error.

Known issue: **Running, saving and migrating VMs.** A node of 0.3.0 refuses the export name that 0.4.0 prints for a disk that is attached with a socket. An NBD VM that gives that name can't start on such a node, and gets errors if its node is downgraded. Until `cluster upgrade`, give QEMU only the socket's path, as libvirt's domains do. No test repeats it.

## How it showed

In a cluster of both releases, `qemu-io` gave the name that `disk attach --socket` had printed, at that socket.

| The part's node | The node that was asked | Result |
|---|---|---|
| 0.3.0 | 0.3.0 | Served |
| 0.3.0 | 0.4.0 | `there is no such disk` |
| 0.4.0 | Either | Served |

A Linux guest that gave such a name wrote under 0.4.0. Its node was restarted into 0.3.0, and its next write failed. That breaks R4, R6 and C12.

## Cause

The node that takes the call prints [half of the token](../restores-and-second-parts.md#a-socket-or-a-name), whatever the release of the part's node.

## What was considered

Printing the whole name until `cluster upgrade` would end it, and would leave [bug 1727](1727-stale-guest-is-served.md) open for every part that was made until then. Right data comes first. Printing it only for a part at a node of 0.3.0 would end the first case alone. Neither was tried.

A test needs the binary of 0.3.0.
