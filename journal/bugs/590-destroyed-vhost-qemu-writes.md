# Bug 590: in a migration, a destroyed vhost-user QEMU's write lands on data saved through the other node

Status: fixed.

## How it showed

A tester of the promises found it with QEMU 7.2. A disk was migrating from n0 to n1, and n0 was paused or cut off with a write of the guest's waiting. The QEMU got SIGTERM and then SIGKILL, as from `virsh destroy`.
The VM booted at n1 and wrote the same block. n0 came back, took the log, and put the dead QEMU's write on top. That broke D4, D12 and D14.

## Cause

[Bug 510](510-closed-write-in-a-migration.md)'s fix holds such a write back only for a front end that looks for evidence of its client, and vhost-user didn't. It relied on its control thread to see the hang-up first.
That was a race at best. On SIGTERM, QEMU stops its rings, and the thread then waited for the session's answer while the session went on serving.

## Fix

A doubted write now waits over vhost-user too, until the kernel says that QEMU's socket is still open (`vhost/src/session/presence.rs`). If it is closed, the session ends and its requests are dropped.
While a ring is being stopped, the session also asks before each turn, so a dead QEMU's queued requests aren't begun, and its socket is freed within a second.

The tester also saw that a QEMU which is still alive at the source is served after another has booted at the destination. That is unchanged: both nodes of a migration serve the export (R9), and the log judges a device only when its rings start.
[reservations.md](../../docs/internals/reservations.md#migration) now says so.

## Cost

One system call for each doubt, and for each turn while a ring stops.

## Tests

In `vhost/tests/vhost/presence.rs`: `a_doubted_write_lands_only_if_its_qemu_is_still_there` and `a_qemu_that_is_killed_while_it_stops_a_ring_gives_up_its_disk`.

## Attack

A tester found nothing, on real processes at 6adc98b. A scripted QEMU was killed in 36 ways, with its node paused and again with it cut off. It left a write, a write of zeros, a write of 2 MiB or 60 writes, and died with or without
stopping its ring, and while logging pages. Its successor wrote, only read, or came over NBD. The cache modes and outage policies alternated. No old write landed in those 72 cases. Without the fix, all 48 with a ring's stop failed.
The original two runs with QEMU 7.2 passed. Live guests at both nodes wrote and read one block 300 times with no error, and a live one that stopped its ring while cut off had all 30 of its writes carried out.
Two recorded trials with faults and 65 migrations broke no promise.

Only read: the commit changes no existing test. "Within a second" doesn't hold for a guest with unsaved writes in an outage, since a session that ends first tries for 25 s to save them. A device with several rings wasn't run.
