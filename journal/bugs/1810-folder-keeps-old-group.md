# Bug 1810: `virsh start` hangs once a domain is given a user of its own

Status: fixed.

## How it showed

An outside test of clients and connectors found it. QEMU kept trying a socket that it wasn't permitted to open.

## Cause

The hook left any folder that existed, with its old group.

## Fix

If the folder has the owner and mode that the hook gives, and QEMU's user couldn't enter it, the hook changes its group and its sockets'. If it has another socket, or one that is in use, the start is refused instead.

## Tests

`a_domain_starts_again_with_another_user_and_a_remade_snapshot` fails without the fix. The script that first showed the bug no longer does.
