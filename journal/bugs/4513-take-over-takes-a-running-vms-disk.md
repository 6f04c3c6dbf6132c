# Bug 4513: `--take-over` or a plain `detach` takes a running VM's disk if its migration's source is still listed

Status: open.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** If a finished migration's source was never detached, and the node then restarts under an idle NBD guest, `--take-over` or a plain `disk detach` takes that running VM's disk, and it can't write again. Detach the source after each migration, as `--follow` does. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2 for each command. Both exited 0 (R11, C19).

## Cause

A QEMU that has yet to reconnect counts as a client only if the reservation has one part, and an ended part counts as one (`gateway/src/reserved/commands.rs`). It didn't show when the source was detached first. By reading, a failed migration's leftover destination does the same, and so does a vhost-user guest whose link is closed.

## Fix to try

No fix has been tried. Count the live parts. With two, count a QEMU that the node itself has cut off.
