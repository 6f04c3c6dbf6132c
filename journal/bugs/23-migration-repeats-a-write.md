# Bug 23: a vhost-user migration that ends while the source's node is away repeats a saved write

Status: fixed.

## How it showed

A short write was answered before a long one, the source's node stopped, and the migration ended. The destination made the short write again, from a buffer that the guest had reused, and never answered the long one.

## Cause

Answers go out of order. The in-flight records say which requests are left, but QEMU doesn't migrate them. Without its back end, it tells the destination to carry on from the used index, and the node believed it.

## Fix

A guest whose rings are in use is served by another QEMU only on a hand-over in the disk's log (the rule; `front/device.rs`, `vhost/session/`).
The source's node commits one after each clean stop of all the rings, and any later start voids it. That covers pauses, `virsh save` and bare names too. Without one the destination answers nothing,
since even an error could be a second answer, and says why in its log and in `disk show` (`stranded_at`).

Answering in ring order would have cured this bug, but not 24 or 25.

The hand-over is committed after the stop is answered, and only once QEMU has cleared its log of pages. Committed before, it would be false if the node died before answering: QEMU then drops that log.

The guest doesn't run meanwhile: see [bug 25](25-migration-forgets-reads.md).

## Cost

- Availability: if the source's node is away when the guest stops, or dies in the moment before the hand-over is committed, the guest must be resumed at the source ([bug 111](111-restart-strands-a-migration.md)). Until then the destination's QEMU is blocked, as it is in an outage before its guest has been let in.
- A saved VM can be restored only once, and not if it was paused while its node was away.
- A snapshot has no log, so QEMU refused to migrate or save a VM that had one over vhost-user, until [bug 113](113-snapshot-blocks-migration.md) was fixed.
- Each start and stop of the rings commits a record. A booting guest attaches a bare name at its first request, and no longer when its rings start.
- Formats: a new record, a new field in checkpoints, and 24 more bytes in the memory that QEMU keeps.

## Tests

In `vhost/tests/vhost/migration.rs`, whose driver now reconnects and migrates as QEMU 7.2 does: `a_migration_that_ends_while_the_sources_node_is_away_runs_no_request_again`, `a_saved_guest_is_restored_unless_it_has_been_served_since` and
what is now `a_guest_that_arrives_with_a_snapshot_all_the_same_is_neither_run_nor_served`. Each fails without the fix. With real QEMU and nodes: `a_guest_that_leaves_over_vhost_while_its_node_is_away_is_not_served_and_carries_on_at_the_source`.

In the original case, with the node stopped or dead, the destination never runs the guest, `disk show` names it, and the block keeps its saved data. With the node back in time the migration finishes, and each request is answered once.

A Linux guest on ext4 was also migrated 70 times under checked reads and writes, with either node stopped or killed at a random moment. 32 finished. 25 were stranded and reported. In 13 the destination's node restarted
while its QEMU waited, and that QEMU hung ([bug 54](54-restart-during-a-reboot.md)). All 38 that didn't finish carried on at the source. No byte was wrong, on the disk or in the guest's cache, and `e2fsck` was clean at every tenth.

The same series over NBD couldn't be completed: twice the guest's kernel crashed after a migration, within ten. It also crashed with no fault at all on commit 6fbfada. Over NBD the node never touches the guest's memory; see below for the likely cause.
[Later series](../migrations.md) were completed over both front ends.

## Attack

A review read the rule against QEMU 7.2's source, and ran these.

- A guest arrived with the first ever request of its first ring waiting. It was taken for one that boots, and served, before its used ring had started. That displaced the source and voided the hand-over.
  The node now judges nothing between QEMU's question of status before the rings and its question after them. `a_guest_arrives_with_the_first_ever_request_of_its_first_ring_waiting` failed without that. QEMU before 7.2 doesn't ask, and still has the race.
- The test that crashes the source at each step had been made to wait for the hand-over. It no longer waits, and checks either outcome in full (bug 111).
- The kernel crashes. QEMU before 9.0 misses some of an emulated CPU's writes during a migration if the memory is a multiple of 256 KiB (its commit 03bfc2188f). A busy guest with no disk was migrated in several passes, and the two QEMUs' memories compared.
  They differed 15 times in 20 with 256 MiB, and never in 20 with 8 KiB less. With a downtime limit of 300 ms or more they never differed, and 129 migrations over NBD with the tests' settings had no crash; a slow machine makes more passes. The tests' guests now have the smaller size.
