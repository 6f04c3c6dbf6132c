# Bug 29: under a bare name, migration hides lost `writeback` writes

Status: fixed.

## How it showed

A vhost-user guest used a `writeback` disk by its bare name, and its node crashed with answered writes unsaved. The guest rightly got errors. It then migrated, its flush succeeded, and it read
a block from before an answered write.

## Cause

Without a reservation the log has no record of cached writes. Only a mark in QEMU's memory knew of the loss, and a migration's destination has a blank one. So has a QEMU that is restored from a file.

## Fix

Writes are cached only for a reservation, whose log records that they may be lost. Under a bare name every write is saved before it is answered, whatever the disk's mode (`Client::new` in `gateway/disk/client.rs`),
and `Session::assert_may_append` holds to that. So there is no loss to hide. Withholding migration would have mended this one way in; [bug 30](30-bare-names.md) and [bug 32](32-snapshot-fences-cut-off-client.md) were others.

## Cost

A `writeback` disk is as slow as a `writethrough` one until it is reserved, and so is `disk import`. `scripts/compare` now reserves the disks of its `:writeback` rows.

## Tests

- `a_bare_names_write_waits_for_the_keepers_drives_even_on_a_writeback_disk`, in the simulator, and `a_bare_names_guest_has_every_answered_write_after_a_crash_and_cannot_migrate`, with a Linux guest. Both fail without the fix. The second migrated its guest, until [bug 295](295-bare-name-blocks-migration.md).
- The original case can't be set up any more: the write that it needs answered while the keepers are frozen now waits for them.
- The simulator's and the audit's checkers now take every answered write under a bare name as saved. The tests of the cache use reservations, and every seed whose disks are all `writeback` has a VM.

## Attack

A review read every path that answers a write early, and every test that moved to a reservation, and found no way to a cached write without one. `answered_writes_are_not_given_up_for_a_delete_that_never_happens` still fails when its rule is removed.
The wait of a snapshot for a dead gateway was no longer reached by its test, and has `a_snapshots_wait_for_a_dead_gateways_cached_writes_ends_in_a_refusal` now.
The audit meets cached writes only in the mode `reserved`, which by default is that of `outage`, `reservations` and `stragglers`. Every scenario used to.
