# Bug 113: a VM that has a snapshot over vhost-user can't be migrated or saved

Status: fixed.

`kelpie disk attach NAME@SNAP --vhost PATH` gives a snapshot [the relay](../relay.md) like any other, and that needs no log in order to migrate.
Tests: `a_guest_migrates_with_a_snapshot_of_a_disk_that_another_has_reserved`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

A review of [bug 23](23-migration-repeats-a-write.md)'s fix against the guide, which offered live migration over vhost-user, and made no exception for snapshots.

## Cause

A guest is served by another QEMU only on a hand-over in its disk's log, and is kept from running meanwhile by a tether. A snapshot has no log, no reservation, and any number of guests. So the node doesn't offer QEMU the logging that it needs to migrate.

## What was tried

The log of the snapshot's disk kept the latest hand-over of each of 256 of its snapshots' guests, and a real guest migrated so. That took two more fixes ([bug 206](206-ring-without-its-random-number.md), [bug 208](208-guest-evicts-hand-overs.md)), and still stranded a VM that stayed saved while 256 others stopped.

Worse, such a guest ran with stale memory if both nodes were away when it moved, which is [bug 25](25-migration-forgets-reads.md). Only a tether stops that, and [one without a reservation](25-migration-forgets-reads.md#what-was-tried) loses paused VMs.
Right data comes first, so that fix was undone.

## Cost

The refusal itself. Format: two kinds of record and a list in checkpoints are gone.

## Tests

`a_guest_migrates_with_a_snapshot_of_a_disk_that_another_has_reserved` has a real guest, and is expected to fail. `a_guest_that_arrives_with_a_snapshot_all_the_same_is_neither_run_nor_served` checks a client that ignores the refusal.
