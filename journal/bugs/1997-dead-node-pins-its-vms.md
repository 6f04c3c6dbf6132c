# Bug 1997: no VM can migrate off a host whose node is down

Status: fixed.

## How it showed

An outside test of the fixes for VMs found it. The fix of [bug 1802](1802-replaced-vm-migrates.md) had caused it. Even an administrator's `disk migrate` didn't help.

## Cause

Only the source's node could agree.

## Fix

If a node that may be the source is silent, the hook accepts the sockets that a manager has already given the domain there, and otherwise names the commands. A snapshot's socket that is left at that path from an earlier stay counts too.
It no longer falls back on names then. The same test had shown a replaced VM leaving a dead node that way, while its replacement ran beside a node of 0.2.0.

## Tests

`a_vm_leaves_a_host_whose_node_is_dead_on_a_managers_word` fails without the fix. The script's plain migration is still refused, and its second, after `disk migrate`, succeeds.
