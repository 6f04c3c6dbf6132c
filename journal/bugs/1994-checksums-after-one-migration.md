# Bug 1994: an emulated guest failed its checksums after one migration in 427

Status: open.

Harm: data.

Known issue: One emulated vhost-user guest failed its own checksums after a migration, once in 427. QEMU 7.2's emulator loses a page about as often with no Kelpie, but that isn't proven to be the cause. No test repeats it.

## How it showed

In [a long run of migrations](../migrations.md) under faults. Separately, `a_guest_cannot_leave_once_its_relay_and_its_node_have_been_killed` once failed in CI, and its output wasn't kept.

## Cause

Unknown. [The emulator](../emulated-guests.md#a-write-that-a-migration-loses) is the likeliest.

## Fix

None. Every check of a guest's files now reads a bad one again past the guest's cache, and says whether its memory or its disk was wrong.

## Tests

`scripts/migrations`. With that check, 20 migrations over each protocol and 6 saves were right under QEMU 7.2.22, which is far too few to tell.
