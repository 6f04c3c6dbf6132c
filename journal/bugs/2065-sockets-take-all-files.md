# Bug 2065: sockets that a node accepted used up its open files, and it halted

Status: fixed.

## How it showed

An outside test of the clients, with a limit of 1,024 files and about 900 reservations.

## Cause

The bound of 1,024 sockets was no share of that limit, as the bounds on connections are.

## Fix

A new socket is refused beyond an eighth of the limit. The package's limit is far above that. Sockets that a node has already are still served, and a keeper that does run out of files still halts.

## Tests

`sockets_take_only_a_share_of_a_low_limit_on_open_files`, which failed before. The script that first showed it ends early at the refusal. A copy that goes on got 128 sockets, and the node ran on.
