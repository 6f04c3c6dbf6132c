# Bounding what NBD clients can make a node hold

**The problem.** A request may be 32 MiB, and the front end should hold about 64 MiB in all. Two clients that
send a header and stall would own the lot.

**Options.**

- *One semaphore of bytes* (thought about only). Those two clients would stop every disk on the node.
- *Always admit one request for each connection* (thought about only). Nobody starves, but the bound becomes 32 MiB a connection.
- *Cut requests up, and share by what is left* (built). Reads and writes become pieces of up to 1 MiB, cut between
  4 KiB blocks, which is all the atomicity that is promised. A connection may hold an eighth of what the others leave, and at
  least 64 KiB, so it only ever waits for itself. Alone it gets 8 MiB; beside ten stalled clients, over 2 MiB.
  The worst case is 64 MiB, plus that floor and a 64 KiB read buffer for each connection. One that is stuck may
  [take a second share](queued-requests.md), by the same rule, and four at a time may
  [overdraw](nbd-backlog.md) by one write.

The price: a read with a simple reply (or DF) that exceeds the allowance is sent in pieces, with nothing else running on its
connection. A simple reply is spooled first. If there is no room for that, and a later piece fails, the protocol leaves no choice but to [hang up](bugs/142-long-read-hangs-up.md).

**Cost.** `examples/null.rs` under fio, one 2 s run each, on a shared 32-core VM with a load average near 20, so only
the scale means anything. Server CPU for each request, kernel included:

| Load | TCP | Unix socket |
|---|---|---|
| 4 KiB writes, depth 1 | 33 µs | 33 µs |
| 4 KiB writes, depth 16 | 5.4 µs | 5.0 µs |
| 4 KiB reads, depth 16 | 5.7 µs | 3.9 µs |
| 1 MiB writes, depth 8 | 158 µs | 278 µs |

3,000 idle connections, each after a burst of 32 requests, took 5.0 KB each.

**TLS.** rustls has no external pre-shared keys, so NBD uses OpenSSL. It is vendored: the build needs `cc`, `make` and `perl`
(`build-essential`) but no `libssl-dev`, and took 54 s with 8 jobs. Its security fixes therefore arrive with
`cargo update`, not with apt.
