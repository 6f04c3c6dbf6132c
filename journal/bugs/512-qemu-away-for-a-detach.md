# Bug 512: a later `migrate` lets in a QEMU that was away for an unforced `detach`

Status: partly fixed.

Known issue: If an NBD QEMU that gives the export's name is left running, and is between two tries to reconnect when its node is detached without `--force`, a later `disk migrate` to that node lets it back in, and it can overwrite newer data. Stop a node's QEMU before you detach that node, or use the reservation's socket.

## How it showed

The developer who fixed [bug 511](511-detached-qemu-returns.md) found it by reading, and the tests below show it. It is that bug's schedule, but n0 is back before the `detach`, which then needs no `--force`.
It takes an operator who runs the VM at n1 without having stopped the QEMU at n0. Had that QEMU reconnected before the `detach`, it would have been served by right.

## Cause

An unforced `detach` checks only that the node has no client. That is also so while a QEMU waits for its next try.

## Fix

At a reservation's socket, that `detach` now shuts out any living process that hadn't given the disk up in good order, even from the same export.

It isn't fixed for a client that gives the export's name, as over TCP, nor for one that the node can't identify, nor if the command's message to the node is lost. Such a client looks just like the new destination, so only a refusal of the `migrate` could keep it out.
That wasn't tried. It would have to follow every `detach` of a node that didn't see its last client leave, as after any restart, and so would ask for `--force` in ordinary work.

## Cost

Such a process needs a new path, or the export's name.

## Tests

`a_process_that_was_away_from_its_socket_for_a_detach_is_not_let_in_by_a_later_migration` fails without the fix. `a_qemu_that_was_between_two_tries_for_a_detach_is_not_let_in_by_a_later_migration` shows what is left, and is expected to fail.
