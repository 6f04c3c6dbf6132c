# Bug 2647: with `hidepid`, an idle NBD guest loses its hold on its disk when its node restarts

Status: fixed.

## How it showed

An outside test of VMs hid processes from an unprivileged node, and restarted it. A tool was let in at the guest's socket, and the guest later undid its write. A plain `detach` succeeded too.

## Cause

The fix of [bug 1727](1727-stale-guest-is-served.md) kept an export only for a process that was surely running, and that takes a start time which `hidepid` hides.

## Fix

It is kept until the process has surely ended. Ids are used again after a reboot, so a hidden process is now noted with its boot.

The cost: if a hidden QEMU ends while its node is away, and its id is given to another process before the node looks, the disk needs `detach --force`.

## Tests

`an_idle_qemu_that_is_hidden_keeps_its_disk_after_its_nodes_restart_but_not_after_its_hosts` fails without the fix. The script that first showed the bug no longer does.
