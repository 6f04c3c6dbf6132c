# A hostile guest and a hostile QEMU, all at once

`crates/kelpie/tests/cluster/hostile` runs fifteen attacks on one node of five, each on its own thread, beside a neighbour that checks every answer.

| Bug | Attack | Through |
|---|---|---|
| 34 | trims of written slots, again and again | NBD |
| 35 | a sparse snapshot read at one go | vhost-user |
| 36 | discards of the whole disk | vhost-user |
| 37 | unread replies; many requests for extents | NBD |
| 38 | an eventfd that would block | vhost-user |
| 39 | memory that shrinks under reads and writes | vhost-user |
| 40 | other disks' names | the port for VMs |
| 42 | 480 connections that ask for the API's description | the API |
| 108 | lingering sockets: with bytes, out of band, among notices, and from refused clients | both |
| | 600 TLS greetings at a time; forged heartbeats | the peer port |

The node is then killed, and another takes every log over while it serves the neighbour. The test fails if the neighbour or the operator gets an error, if a node ends, or if one passes its [bound](../docs/bounds.md#memory), which is 528 MiB there.
Bug 41 needs the node to be away, and has [its own test](bugs/41-dashboard-secret.md#tests). [Bug 175](bugs/175-qemu-fills-holes.md) is open, and is left out.

    KELPIE_HOSTILE_SECONDS=300 cargo test -p kelpie --test cluster every_attack -- --nocapture
