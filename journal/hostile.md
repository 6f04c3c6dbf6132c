# A hostile guest and a hostile QEMU, all at once

`crates/host/kelpie/tests/cluster/hostile` runs fifteen attacks on one node of five, each on its own thread, beside a neighbour that checks every answer.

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

The node is then killed, and another takes every log over while it serves the neighbour. The test fails if the neighbour or the operator gets an error, if a node ends, or if one passes its [bound](../docs/internals/bounds.md#memory), which is 528 MiB there.
An attacker's own request may fail only after 25 s. With bug 108's fix undone, the node's thread sticks in a close, and the test fails after 185 s. It then doesn't wait for the attacks, each of which would go on to further waits of its own.
Bug 41 needs the node to be away, and has [its own test](bugs/41-dashboard-secret.md#tests). Bugs [175](bugs/175-qemu-fills-holes.md) and [178](bugs/178-slow-hole-freezes-node.md) are open, and are left out.

    KELPIE_HOSTILE_SECONDS=300 cargo test -p kelpie --test cluster every_attack -- --nocapture

## A longer run

Five minutes, with a debug build, on 32 cores that had a load average of about 80. Every attack had 17 rounds or more. The sockets of bug 108 then lingered for only 40 ms.

| | |
|---|--:|
| The neighbour's errors and wrong answers | 0 |
| Its longest round of eight writes, a flush and a read | 948 ms |
| The same, during the takeover | 92 ms |
| The attacked node's peak; the others' | 178; 92 to 99 MiB |
| Its threads; descriptors, at the most that were seen | 31; 795 |

In another run the attacker's own discards, 200 TiB at once, waited 25 s and failed. That is [allowed](../docs/internals/bounds.md#overload), and the test now allows it, but no sooner. But the node's log blamed "too few nodes", though all were up ([bug 305](bugs/305-timeout-blames-nodes.md)).

## By hand

- **A large disk.** On 1 TiB, `mkfs.ext4` over NBD took 2.1 s, and `fstrim` 9.8 s. A guest whose memory was a `memory-backend-file` on tmpfs then mounted it over vhost-user, trimmed it in 12.9 s, and read a file back right. A neighbour never waited over 32 ms.
- **The peer port.** Two processes made 108,000 connections in 18 s, each with a TLS greeting, and kept the last 3,000 each open. A neighbour's saved writes fell from 1,378 in 5 s to about 800, and none took over 40 ms.
  The node grew from 55 to 75 MiB. Another node was killed and started meanwhile, and the cluster was `ok` 3 s later.
- **The API, TLS and the secret.** A request was refused when it was replayed, sent to another node, 32 s old, or altered in its method, path, query or body; of 32 copies at once, one was taken. The peer port refused TLS 1.2, and a TLS 1.3 client without the key.
  A node with another secret couldn't join. A capture of an import and an export had none of the image in 8 MB on the API's port or 28 MB between nodes, though it found it in plain NBD.
  The secret was in no packet, data file, argument, environment or log, at the level `trace`.
