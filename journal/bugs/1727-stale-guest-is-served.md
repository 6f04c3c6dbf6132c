# Bug 1727: a guest with a stale cache is served, and overwrites a saved write

Status: partly fixed.

Harm: data.

Known issue: Over NBD, a migration's destination isn't told if its source is resumed by hand and writes, nor a VM over TCP, or at a node in a container, if a tool writes by its export, and its guest may undo those writes. Use vhost-user, or end the source's QEMU as libvirt does.

## How it showed

An outside test of suspected faults showed two ways. A tool wrote by a VM's export just after its node's restart. And over NBD, a migration's source was resumed and wrote before its destination did. Each time the guest then wrote back an older sector.

## Cause

A relay checked the disk's last writer only for a guest that had arrived from elsewhere, and an export was free for anybody while its VM was cut off. NBD carries no last writer at all.

## Fix

A relay now checks every guest that it has served. And while a process that the node has cut off from a socket is still running, no other client is let in by that export, over either protocol. So the guest isn't made stale in the first place. A client over TCP has no process to know it by, nor has any client of a node with a PID namespace of its own. A tool on the VM's host that has its export's name sends just what its reconnecting QEMU would, from the same address, so that name is the only guard.

The resumed source can't be fixed in the node. Take two runs. In one the source's guest flushes, writes, and then moves. In the other it moves, which QEMU marks only by a flush, and the source is resumed, writes and flushes. Each node gets the same requests in the same order, and the destination's next write must be served in the first and refused in the second.
Refusing a destination that has read what its source then writes would refuse sound migrations, since its QEMU reads the disk as it starts. libvirt ends a source itself.

## Tests

`a_guest_that_booted_here_is_refused_once_a_tool_has_written_its_disk` and `an_idle_qemu_keeps_its_disk_and_its_snapshot_after_its_nodes_restart` fail without the fix. The script no longer shows the tool's case, and still shows the other. `an_nbd_destination_is_refused_once_its_source_has_run_on_and_written` is expected to fail.
