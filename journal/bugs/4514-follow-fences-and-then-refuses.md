# Bug 4514: `attach --follow --force` fences the running VM, and then refuses its own socket

Status: open.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** If the socket's folder is missing at the new host, `disk attach --follow --force` ends the running VM's reservation, and then exits 3. The disk is reserved nowhere, and the guest gets errors. Make the folder first. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2. A plain `attach --force` refuses the same path, and changes nothing.

## Cause

Only read. `node/src/access/reservations/follow.rs` checks only the node's name before the detach. `--take-over` goes the same way.

## Fix to try

No fix has been tried. Run `check_target` before the first step that ends a live part.
