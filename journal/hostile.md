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
With bug 108's fix undone, the node's thread stuck in a close, and the test was still hanging when it was killed after 270 s.
Bug 41 needs the node to be away, and has [its own test](bugs/41-dashboard-secret.md#tests). [Bug 175](bugs/175-qemu-fills-holes.md) is open, and is left out.

    KELPIE_HOSTILE_SECONDS=300 cargo test -p kelpie --test cluster every_attack -- --nocapture

## A longer run

Five minutes, with a debug build, on 32 cores that had a load average of about 80. Every attack had 17 rounds or more.

| | |
|---|--:|
| The neighbour's errors and wrong answers | 0 |
| Its longest round of eight writes, a flush and a read | 948 ms |
| The same, during the takeover | 92 ms |
| The attacked node's peak; the others' | 178; 92 to 99 MiB |
| Its threads; descriptors, at the most that were seen | 31; 795 |

In another run the attacker's own discards, 200 TiB at once, waited 25 s and failed. That is [allowed](../docs/bounds.md#overload), so the test asks only that they are answered. But the node's log blamed "too few nodes", though all were up.

## By hand

- **A large disk.** On 1 TiB, `mkfs.ext4` over NBD took 2.1 s, and `fstrim` 9.8 s. A guest whose memory was a `memory-backend-file` on tmpfs then mounted it over vhost-user, trimmed it in 12.9 s, and read a file back right. A neighbour never waited over 32 ms.
- **The peer port.** Two processes made 108,000 connections in 18 s, each with a TLS greeting, and kept the last 3,000 each open. A neighbour's saved writes fell from 1,378 in 5 s to about 800, and none took over 40 ms.
  The node grew from 55 to 75 MiB. Another node was killed and started meanwhile, and the cluster was `ok` 3 s later.
