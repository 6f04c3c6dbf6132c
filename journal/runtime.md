# The event loop and the connections between nodes

A node's logic runs on one thread, so what a message costs there limits the node. The figures are from
`crates/host/os/examples/{calls,outage}.rs` on a 32-core VM that was busy with builds (load 10 to 24).
Repeats differed by 30% or more: trust only large gaps.

## What a call costs

Loopback, a 16-byte reply, CPU for both ends together. "Bare TCP" is two blocking sockets and nothing else.

| Request | Bare TCP | Call, depth 1 | Call, deep | Cipher alone |
|---|---|---|---|---|
| 100 B | 62 µs, 47 of CPU | 69 µs, 55 of CPU | 1.9 µs of CPU, 460,000/s | 0.2 µs |
| 4 KiB | 62 µs, 46 of CPU | 73 µs, 58 of CPU | 3.8 µs of CPU, 389,000/s | 0.8 µs |
| 1 MiB | 229 µs, 358 of CPU | 490 µs, 781 of CPU | 776 µs of CPU, 2,300 MiB/s | 171 µs |

Deep is 64 calls, or 16 of 1 MiB. Depth 1 mostly measures waking an idle virtual core: with both ends
pinned to one core, 4 KiB took 9 µs bare and 18 µs as a call. `strace` shows three system calls per
message at each end (wait, receive, send). So batching matters far more than the cipher, and it comes from
the run queue's order: a connection's task runs after every task that was ready when it was woken.

Large messages cost twice the floor, and the cipher explains under half of the difference. Rustls also
copies each byte once going out and three times coming in. Taking the keys and doing the records in place
would save most of that. It was only thought about: it means owning a TLS record layer.

## ring or aws-lc-rs

| | ring | aws-lc-rs |
|---|---|---|
| Seal 4 KiB; 16 KiB | 8.1; 8.9 GB/s | 11.7; 14.5 GB/s |
| 1 MiB call on one core, CPU | 828 µs | 683 µs |
| 4 KiB call on one core, deep, CPU | 2.9 µs | 3.7 µs |

The last two rows are within the noise. We chose aws-lc-rs for the first, and because rustls has
deprecated its ring provider. It builds without cmake, in about a minute of CPU. Its first random number
took 62 ms, spent gathering jitter entropy; `.cargo/config.toml` turns that off, which makes it 45 µs.

## Dead, slow or frozen

TCP's back-off would keep a connection quiet long after a partition heals. The plan was `TCP_USER_TIMEOUT`,
dropped untried because it also cuts a live peer whose window is shut, and not reading is how a node
pushes back. Instead one shared half-second timer asks the kernel about connections with undelivered bytes,
and cuts those with three timeouts in a row. That limit stretches with the round trip by itself.

In a network namespace, one run each:

| Fault | Result |
|---|---|
| Everything dropped for 0.5, 1.5, 3, 7 and 15 s | calls resumed 0.31, 0.15, 0.0, 0.0 and 0.06 s after healing |
| 4 MB calls through 8 Mbit/s with a 400 ms queue | 9 s each, none failed |
| 5% loss for 30 s, 64 KiB calls | none failed; the longest took 2.5 s |

Those partitions happened to end just before a SYN was repeated. By design the wait can reach about a second.

## Memory

Connections share one read buffer. Rustls keeps its own, and shrinks it only as a read begins. Doing that on
the timer looked enough, but 1,500 connection ends that had just carried 64 KiB took 56 MiB. Shrinking after
every read made it 15 MiB. Connecting and making that first call takes about 0.4 ms.

Not bounded by a total: messages that are half received (one for each connection), and the replies to
requests already running when a caller freezes. That caller is cut off after 5 s.
