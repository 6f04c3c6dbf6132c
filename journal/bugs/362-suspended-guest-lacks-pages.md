# Bug 362: a guest that suspends during a migration, while its node is away, is served with stale memory

Status: open.

Known issue: if the source's node dies during a vhost-user migration, and the guest suspends or unloads its driver before that node is back, it is run and served at the destination without pages that the node wrote. Its cache may then give wrong data. Don't let guests suspend while they migrate.

## How it showed

In a review of [bug 25](25-migration-forgets-reads.md)'s fix. A real guest read 32 MiB into its cache late in a migration. Its node was killed, and it suspended to RAM. It woke at the destination, where those cached bytes had the wrong checksum and its writes were served. Nothing was reported.

## Cause

QEMU dropped the log of written pages, as in bug 25, and there was no hand-over. But only a guest whose rings have been used must have one. Linux resets its device to suspend, and so wakes with unused rings, [just as a guest boots](205-reboot-does-not-end-a-loss.md#cause).

## What was tried

Nothing was built. One fix is left to try: at a tethered destination, hold any first start unless the source's device has been handed over, as it is by every reset that its node sees. Linux starts its devices before it thaws its processes, so that would come in time.
But it would also hold a client that only boots there, though promise R9 has both nodes serve the export. And the log would have to remember the doubt after the source is detached, for a guest that wakes later.

## Cost

None.

## Tests

`a_guest_that_suspends_and_leaves_while_its_node_is_away_is_not_served` is expected to fail. It checks only that the guest is served, since which pages are stale depends on timing.
