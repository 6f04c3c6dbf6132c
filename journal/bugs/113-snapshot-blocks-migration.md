# Bug 113: a VM that has a snapshot over vhost-user can't be migrated or saved

Status: open.

Known issue: QEMU refuses to migrate or save a VM that has a snapshot attached over vhost-user. Give it a reserved clone instead.

## How it showed

A review of [bug 23](23-migration-repeats-a-write.md)'s fix against the guide, which offered live migration over vhost-user, and made no exception for snapshots.

## Cause

A guest is served by another QEMU only on a hand-over in its disk's log. A snapshot has no log, and any number of guests. So the node doesn't offer QEMU the logging that it needs to migrate.

## What was tried

Nothing. Offering it again would bring back [bug 25](25-migration-forgets-reads.md)'s wrong data. The disk's log could keep a bounded set of hand-overs for its snapshots.

## Cost

None.

## Tests

`a_guest_with_a_snapshot_can_be_migrated` is expected to fail.
