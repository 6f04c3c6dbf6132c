# Bug 1727: a guest with a stale cache is served, and overwrites a saved write

Status: partly fixed.

Harm: data.

Known issue: If a tool connects with an NBD VM's own export name or socket while that VM is disconnected, the VM isn't told, and its guest may undo the tool's writes. This can happen if the disk was attached without a socket, was attached by 0.3.0, or has its socket at a node that runs in a container on Linux before 6.9. Give tools only URLs from `kelpie disk url`.

## How it showed

An outside test of suspected faults showed two ways. A tool wrote by a VM's export just after its node's restart. And over NBD, a migration's source was resumed and wrote before its destination did. Each time the guest then wrote back an older sector.

## Cause

A relay checked the disk's last writer only for a guest that had arrived from elsewhere, and an export was free for anybody while its VM was cut off. NBD carries no last writer at all.

## Fix

A relay now checks every guest that it has served. And while a process that the node has cut off from a socket is still running, no other client is let in by that export, over either protocol. So the guest isn't made stale in the first place.

**The resumed source** can't be told apart in the node. Take two runs. In one the source's guest flushes, writes, and then moves. In the other it moves, which QEMU marks only by a flush, and the source is resumed, writes and flushes. Each node gets the same requests in the same order, and the destination's next write must be served in the first and refused in the second.
Refusing a destination that has read what its source then writes would refuse sound migrations, since its QEMU reads the disk as it starts.
So since 0.4.0 such a guest gets no second part [without `--managed`](../restores-and-second-parts.md), the caller's word that it ends the source. A false word is [bug 3001](3001-an-operators-word-is-false.md).

**The tool** came in by a name that `attach` printed although the VM used a socket. Since 0.4.0 a part has a socket or a name. The one that is printed for a socket opens nowhere else, and a part whose name is known gets no socket.

**A node in a container** can't see its clients, so it can't know that a VM is still running, and keep the disk for it. But since Linux 6.9 the inode of `SO_PEERPIDFD` tells processes apart in any namespace.
So the node notes the last one that opened the disk. If another opens it before that one has said that it is done, the first is refused from then on (`sockets/turns.rs`). Its VM must be restarted, even if the other only read. The last 60 such processes are kept, which fit in a page, so a full drive can't refuse a VM that has been noted.
Commit 538a174a first kept this in the socket's note, and was reverted, since format 11 fixes that layout. Since 0.4.1 it is in a file of its own, `.SOCKET.turns`, which earlier releases never read. So a tool that comes while the node runs one of those isn't noticed.
An outside test of that fix, by a model, showed that it did nothing after SIGTERM: a connection that the stopping node ended passed for the client's goodbye. The test now restarts the node in both ways.
Refusing the newcomer instead was only thought about: it would lock out a VM that was restarted while its node was down.

## What is left, and why

| The tool has | Why no node can tell |
|---|---|
| The name of a part with no socket | It sends just what the VM's reconnecting QEMU would, from the same address. That name is all that says who the VM is. |
| The name that a node of 0.3.0 printed for a part with a socket | A running VM may be using that name, so it works until the part is detached. |
| The VM's own NBD socket, at a node with a PID namespace of its own, before Linux 6.9 | The node can't tell the two processes apart. |

Ending NBD over TCP for VMs, and NBD sockets at nodes in containers, would close these. It was only thought about: it would strand every platform that has nothing else, to guard against handing a tool a VM's secret.

## Tests

`a_guest_that_booted_here_is_refused_once_a_tool_has_written_its_disk`, `an_idle_qemu_keeps_its_disk_and_its_snapshot_after_its_nodes_restart` and `a_part_has_a_socket_or_a_name_and_not_both` fail without their fixes. `a_vm_that_the_node_cannot_see_is_refused_once_a_tool_has_had_its_disk` has the container. `a_second_part_needs_a_stamp_or_the_callers_word` checks the word, and `an_nbd_destination_is_refused_once_its_source_has_run_on_and_written` gives a false one.
`a_vm_with_no_socket_is_refused_once_a_tool_has_written_by_its_name` is expected to fail.
