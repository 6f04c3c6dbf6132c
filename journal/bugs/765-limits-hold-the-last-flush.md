# Bug 765: after a QEMU dies on a limited `writeback` disk, the next can't start for up to 25 s

Status: fixed.

## How it showed

The check of the promises found it (R3, R11). A vhost-user guest had 40 writes of 1 MiB queued under `disk limit --bandwidth 1M`, and its socket was closed, as by SIGKILL.
A second later QEMU 7.2 failed to start on that socket, and a plain `detach` said for 6 s that the disk had a client. Nothing was lost.

## Cause

A session that has ended keeps its socket and its disk while it flushes what its guest left unsaved, for up to 25 s. That flush waited for the disk's limits like a guest's, behind the charges of the writes that had just been dropped.

## Fix

That flush is now `Volume::last_flush`, which the limits neither charge nor hold back. It gives a guest no way round them: there is one for each connection, after its end, and it saves only writes that have been paid for.
The flushes that a living guest can cause are still charged: its own, the one each second, and the one for a hand-over. So are the dropped writes, so the next QEMU starts at once, but its first requests wait their turn.

By reading, the last flush can still wait for the limits if the other node of a migration has the log, since it is then forwarded like any other. A vhost-user source saves its writes before the destination can start, and then needs no last flush.

The NBD server makes no such flush. Clients were killed at a reservation's socket with 1 to 200 writes held back by limits of 64 KiB/s and 1 MiB/s, and all six `detach` went through within half a second.
Over TCP with `--outage wait`, a deep queue is [bug 633](633-dead-waiting-client-keeps-its-disk.md), by reading.

## Cost

A disk can exceed its cap on requests by one flush for each connection that ends with unsaved writes.

## Tests

`a_dead_clients_last_flush_does_not_wait_for_the_limits_and_its_successor_does` has the gateway's part, and `only_the_flush_that_follows_a_qemus_death_is_exempt_from_the_disks_limits` the session's.
The second fails if the session makes an ordinary flush, and the first shows that such a flush waits. The original case passes with the fix, and still fails without it.

## Attack

A tester ran the fix on five real nodes, with a driver of the check's own and QEMU 7.2. Verdict: **keep**. Each variant ran once.

With 40 writes of 1 MiB queued under a cap of 1 MiB/s, the socket was closed. A new QEMU started in 0.3 s, and its guest had booted and read after 7.5 s, with no error.
A plain `detach` went through in about half a second if the socket was closed during a stop of the ring, and at once after a finished stop. A node that was stopped just after such a close took 0.8 s.
Each time every answered write was kept, and a plain `attach` elsewhere was allowed.

A client that made a new connection for each write of 256 KiB got 11 through in 10 s, under a cap of 256 KiB/s and under one of a request a second. Of 11 that hung up before their answer, under each cap, none landed.
The last flush during a migration wasn't tried.
