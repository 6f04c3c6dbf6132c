# Fuzzing, and the room for half-received requests

## Getting past checksums and ids

Random bytes never make a good checksum, salt or node id. So most fuzzers make real files or messages as they start,
and take their input as edits to those. For files, `fuzz/checksum` stands in for the CRC crate and can be made blind.
Every finding in a file came in that mode; with checksums on, no harm gave a panic or a wrong byte. Only thought about:
a `cfg(fuzzing)` switch in the code that ships, and resealing each format in the fuzzer, which would copy the formats.

The whole-node fuzzers build a new cluster for every input, so that a failure repeats from its file alone. That
holds them to about 100 executions a second.

A wrong guess: the first crash of `peer_messages`, "a committed checkpoint decodes", looked like a lie that the fuzzer
had stored and the node read back, which is out of scope. Ending each input at its first storing message didn't make
it go away. It was a single request, naming a catalog shard's log as a disk.

A cold build took 19 CPU-minutes, and 13 at `opt-level = 1` without debug information. OpenSSL, AWS-LC and protobuf were
the slowest parts, so those are now built unoptimised and the rest as before.

## Half-received requests

Running requests had a limit for each lane, but each connection could also hold 16 MiB of one that was still arriving.
Now a request longer than one read (256 KiB) claims its length from 64 MiB for its lane before the rest is read.

A shared pool lets hosts that fall silent partway through a request block everybody else's long ones. So a claim that
has made no progress for a second loses its connection, if anybody is waiting. Short requests claim nothing, so small
writes never wait for this. Only thought about: cutting the largest holder at once when full, which would turn an honest
burst into reconnections.

Replies have no such pool: a node has at most one arriving on each connection, and asked for it.

## The long runs

Each fuzzer ran for at least 10 CPU-minutes, after its last finding was fixed. That was on the working tree between fixes, so no one commit
was measured. The counts were written down in 3db12f6, before staged writes and the work on speed.

| Fuzzer | Executions |
|---|--:|
| `nbd` | 2,560,035 |
| `vhost_chains` | 25,936,437 |
| `api` | 2,588,414 |
| `commands` | 53,524 |
| `peer_frames` | 105,369,676 |
| `peer_messages` | 78,418 |
| `heartbeats` | 266,366 |
| `wal_files` | 1,470,909 |
| `store_files` | 167,379 |
| `member_files` | 3,240,027 |
| `inode_pages` | 16,001,599 |

All findings were panics, and all needed the secret or a forged checksum. `peer_messages` found the first, `wal_files` the second, `store_files` the next two, `member_files` the two after, and `inode_pages` the last.

1. A command for a disk id below 256 took over a catalog shard's log as a disk.
2. A segment size that isn't whole pages led to an unaligned read.
3. Page numbers overflowed.
4. Totals that disagree with the maps underflowed. That still stops the node, but now says why and what to do.
5. An epoch had a voter that isn't a member.
6. A ballot's proposal didn't decode.
7. An inode root listed a page under a data slot's number.

## The long runs of 0.3.0

A smoke run in CI found [bug 2860](bugs/2860-failed-requests-count-as-traffic.md), in code that was newer than the runs above. So these ran again, on a machine that was short of CPU. `commands` had that bug's first fix, and the rest were at 762f5619.

| Fuzzer | Minutes | Executions |
|---|--:|--:|
| `commands` | 3 × 40 | 74,919 |
| `peer_messages` | 25 | 15,843 |
| `heartbeats` | 25 | 126,984 |
| `api` | 20 | 197,361 |
| `nbd` | 25 | 2,133,360 |
| `vhost_setup` | 25 | 396,812 |
| `peer_records` | 25 | 2,710,226 |
| `wal_files` | 25 | 135,540 |
| `store_files` | 25 | 440,713 |
| `member_files` | 25 | 1,469,598 |

None found a fault in the product. `api` ended early in its own client, whose TLS handshake a signal had interrupted. libFuzzer sends itself one every minute, so no smoke run has any. The client now connects again.

Fixing the smoke run's random seed would have made CI repeatable, and would have hidden that bug. It stayed random in 0.3.0, and is now [a hash of the source](quicker-ci.md#inputs-that-the-source-fixes).

## Records, set-up and replies

These ran at `opt-level = 1`, on a machine that was short of CPU.

| Fuzzer | Minutes | Executions | Found |
|---|--:|--:|---|
| `peer_records` | 10 | 716,771 | nothing |
| `vhost_setup` | 17 | 386,316 | nothing |
| `peer_replies`, after its finding was fixed | 10 | 12,747 | nothing more than [bug 2624](bugs/2624-reported-figures-overflow.md) |

`peer_replies` at first edited only the replies of the node's own thread, and so none of a keeper's or a holder's. A sweep in the simulator showed that, by listing the kinds of reply that it had edited. Both now reach every thread.

That sweep put three numbers, one the largest, at each place of each kind of reply during a takeover, writes, a snapshot and a check. It found a crash that the fuzzer hadn't. It took minutes, so only its parts for reports and checks were kept, in `lies`. Its last run was cut off before it had finished holders' replies to reads.

`vhost_setup` has no real QEMU, so it doesn't reach the page in which a PC's stamp is kept.
