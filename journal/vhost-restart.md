# Restarting a node under a vhost-user guest

**The problem.** When the back end dies, QEMU reconnects and says "carry on from the used index". That is
right only if requests were answered in the order they were made. Kelpie answers out of order: a cached
read passes a write that waits for its keepers. So carrying on from there skips some requests and repeats others.

**Options.**

- *Answer in order* (thought about, not built). It needs no shared state and works with the
  `vhost-user-backend` crate. But one request that waits on a dead host would hold up every later answer on
  its queue, and that wait is the number Kelpie most wants to keep small.
- *Track what is in flight* (built). QEMU keeps a piece of shared memory for the back end across
  reconnections. It costs four stores for each request, and no system call.

Tracking meant using the lower-level `vhost` crate. That had a benefit: with no worker threads imposed, the
node's own thread polls the kick descriptors, so a request crosses no thread. A thread for each QEMU only decodes
set-up messages. It also meant our own chain walker, as `virtio-queue` can't start from a remembered head.

The record isn't the specification's suggested layout: QEMU never looks inside, and a number for each head
plus one word of intent is easier to reason about. `inflight.rs` has the table of crash points. Changing the layout
would break upgrades under running guests, unless the old one can still be read.

**Evidence.** A Linux guest runs four verifying writers while one more write is held back and overtaken by
100 requests. The back end is then dropped and started again, three times. The held write lands and the guest logs no
error. With recovery switched off, that test had not finished after a minute; it otherwise takes about 10 s.
The back end dies there by having its task aborted, not by SIGKILL, so deaths between two stores are covered only
by a unit test.

A request that meets a node shutting down is left unanswered, so a planned restart takes the same path.

**Attaching.** The first plan was to attach when QEMU connects. Live migration rules that out, since the
destination connects while the source still runs. Letting go whenever the rings stop is wrong too: they stop on
every pause, and another client could then write behind a paused guest. So a session attaches when a ring starts, and lets go
early only when the rings stop while dirty pages are being logged, which is a migration's last step.

**A wrong guess.** The first migration test, a guest under load, passed with the dirty log switched off,
presumably because the guest's CPU dirtied the same pages itself. The test now holds one read until the source has stopped.
Without the log, the destination sees none of its 4,096 bytes.

**Which disks get sockets.** Flags would need a restart for each new VM. An API call (thought about) would need its
own durable list, and would let a remote caller choose paths. A watched folder is its own list, survives a
restart, and is guarded by file permissions.

**`writeback` disks.** At first the docs only said to leave `reconnect` off, since a guest that resumes would flush and
believe lost writes saved. Now one more shared word marks that unflushed writes have been answered, and a life that finds
it set fails every request until the guest resets the device. Refusing every reconnection to such a disk (thought about)
is simpler, but would make each upgrade reboot those guests. So a clean stop flushes and clears the mark, and so does a
flush every second. The mark errs on the safe side: the log has usually saved the writes already.

**Migration over NBD** (thought about, not built). A special export name could attach at its first request. But the source
QEMU keeps its connection until it exits, and a destination that lay in wait would snatch the disk if the source's gateway
merely restarted. The docs say to use vhost-user.

## The first comparison with NBD

`scripts/bench-front-ends` gave these before the work on speed, on a 32-core machine with a load average of 43. They were written
down in 473d645, but the commit that ran wasn't noted. The data was in memory, because flushes on the shared drive made write rates
swing tenfold from one second to the next. Up to depth 16, vhost-user was about a tenth slower for reads.

| 4 KiB | Depth | NBD, thousands a second | Gateway µs each | vhost-user | Gateway µs each |
|---|---|---|---|---|---|
| cached reads | 1 | 17.6 (17.1 to 19.1) | 26.5 | 15.6 (14.2 to 16.2) | 26.3 |
| cached reads | 16 | 157.0 (147.5 to 168.8) | 5.4 | 139.0 (125.7 to 148.1) | 4.5 |
| cached reads | 64 | 308.8 (272.8 to 335.3) | 3.2 | 369.7 (331.9 to 418.5) | 2.5 |
| cached reads | 128 | 301.9 (297.3 to 340.9) | 3.3 | 441.2 (391.7 to 450.5) | 2.3 |
| saved writes | 1 | 2.2 (2.0 to 2.4) | 246.6 | 2.1 (2.0 to 2.5) | 280.0 |
| saved writes | 16 | 15.5 (13.5 to 16.6) | 50.7 | 14.2 (13.3 to 16.2) | 44.4 |
| saved writes | 64 | 18.1 (12.1 to 20.4) | 45.8 | 20.0 (13.4 to 23.3) | 39.4 |
| saved writes | 128 | 16.7 (12.0 to 19.3) | 45.2 | 17.7 (14.4 to 23.7) | 39.4 |

| Emulated guest, requests a second | 1 reader | 1 writer | 32 readers | 32 writers |
|---|---|---|---|---|
| NBD | 2534 | 921 | 6033 | 3064 |
| vhost-user | 2963 | 914 | 6237 | 4143 |
| NBD | 2844 | 1201 | 5690 | 3011 |
| vhost-user | 4463 | 1159 | 5942 | 4590 |

## The last comparison before the relay

`TMPDIR=/dev/shm scripts/bench-front-ends` printed these tables on commit b76716c, for five nodes on one 32-core VM. Other work
kept its load average between 27 and 46, so compare the columns, and don't take the figures for what a real host does. The data was in
memory, to leave out a shared drive's uneven flushes.

First, one host program drives both front ends over Unix sockets, with one queue. Each figure is the median of five
one-second rounds, taken in turns, with their range. The microseconds are the gateway process's CPU time.

| 4 KiB | Depth | NBD, thousands a second | Gateway µs each | vhost-user | Gateway µs each |
|---|---|---|---|---|---|
| cached reads | 1 | 39.3 (32.5 to 55.2) | 24.7 | 29.6 (19.4 to 61.0) | 15.2 |
| cached reads | 16 | 178.0 (155.3 to 223.2) | 5.0 | 179.2 (143.0 to 245.6) | 3.6 |
| cached reads | 64 | 261.3 (202.6 to 291.3) | 3.0 | 419.2 (315.4 to 477.2) | 2.2 |
| cached reads | 128 | 277.1 (222.9 to 289.2) | 2.9 | 401.9 (325.7 to 465.1) | 2.3 |
| saved writes | 1 | 2.6 (2.5 to 3.0) | 195.0 | 2.7 (2.2 to 3.5) | 195.5 |
| saved writes | 16 | 11.7 (11.1 to 12.2) | 43.5 | 12.0 (10.3 to 13.5) | 40.6 |
| saved writes | 64 | 17.0 (16.6 to 17.9) | 31.2 | 16.5 (15.3 to 17.1) | 33.8 |
| saved writes | 128 | 18.1 (12.8 to 23.4) | 27.5 | 17.1 (14.9 to 18.1) | 24.8 |

Up to depth 16, vhost-user is no faster. At depth 1 its median read rate is a quarter lower, though the ranges overlap, and
[an earlier run](vhost-restart.md#the-first-comparison-with-nbd) had it slower too. Beyond 16, its reads are 45 to 60% faster.
Writes, whose cost is replication, are within the noise at every depth. But QEMU never takes NBD past depth 16, and its own work
for each NBD request isn't counted here.

Second, a Linux guest runs copies of `dd` with direct I/O, twice over each front end. It is emulated, so its own CPUs are
much of the limit. Nothing was measured under KVM.

| Emulated guest, requests a second | 1 reader | 1 writer | 32 readers | 32 writers |
|---|---|---|---|---|
| NBD | 1780 | 822 | 5140 | 6040 |
| vhost-user | 3617 | 1394 | 7571 | 5265 |
| NBD | 2832 | 1003 | 5816 | 4571 |
| vhost-user | 3811 | 1546 | 9754 | 6776 |
