# Bug 114: a VM with huge pages, or with its memory in a file, can't use vhost-user

Status: open.

Known issue: Using vhost-user should need only guest memory that is shared, but the node refuses huge pages, `memory-backend-file` and `seal=off`. Such a VM has to use NBD, and must be changed before its node is upgraded.

## How it showed

A review of [bug 39](39-memory-shrinks.md)'s fix against the guide, which asked only for "guest memory that is shared". Its examples all had a memfd of ordinary pages, and they still work.

## Cause

QEMU can take such memory away, and the node would die of SIGBUS when it touched it.

## What was tried

Nothing. The node would have to outlive that signal, as by mapping a blank page there and hanging up on that QEMU.

## Cost

None.

## Tests

`memory_in_a_shared_file_is_served` is expected to fail.
