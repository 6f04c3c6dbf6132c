# Bug 4540: one customer takes all of a node's NBD connections

Status: open.

Harm: stop.

Known issue: **Access.** A token with a prefix can reserve 4,096 disks with no socket, and take all of a node's NBD connections. Other customers' NBD VMs and URLs are then hung up on when they connect. Keep customers from reaching the node's NBD port. No test repeats it.

## How it showed

In an outside test of tokens and bounds, by a model, in 4 runs of 4 with a lower limit on open files, and once at full size, which took 57 s. Another customer's VM was turned away at its own Unix socket (X8).

## Cause

Only read. Only `Urls::open` takes a share of the connections, and only reservations with a socket are counted by prefix (`node/src/access/reservations/mod.rs`). Mapped devices reconnect through the same limit.

## Fix to try

No fix has been tried. Count a node's reservations by prefix whether or not they have a socket, and keep room for sockets and devices.
