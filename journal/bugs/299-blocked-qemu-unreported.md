# Bug 299: a QEMU that its node's restart has blocked goes unreported if anything connects to its socket

Status: fixed.

## How it showed

In a review of [bug 25](25-migration-forgets-reads.md)'s tether, and then with a real QEMU that awaited a guest. Its node was killed, another process connected to the socket as soon as that was back, and `disk show` never had `stranded_at`.

## Cause

Any new connection cleared the note of a tether, as if it were that QEMU's or its successor's. The report is made only 3 s after the start.

## Fix

A tether is forgotten only when a process connects that may be the same one, or another QEMU is given one (`node/sockets/note.rs`).

## Cost

None. A node that can't identify its clients, as in a container, still takes any of them for that QEMU.

## Tests

`a_blocked_qemu_is_reported_even_if_another_process_looks_at_its_socket` fails without the fix.

## Attack

A review read when a tether is noted and forgotten, and found nothing.
