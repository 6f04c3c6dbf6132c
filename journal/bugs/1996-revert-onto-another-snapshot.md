# Bug 1996: `snapshot-revert` puts a guest on a later snapshot of the same name

Status: fixed.

## How it showed

An outside test of the fixes for VMs found it. A stopped domain with a local qcow2 file and `img@1` was reverted after `img@1` had been remade.

## Cause

The check of memory that is loaded unannounced left out snapshots, and QEMU's `-loadvm`.

## Fix

It has both. So a stopped domain with a snapshot over NBD can't be reverted to a running state at all, since nothing recorded which snapshot it had.

## Tests

`a_stopped_domain_is_not_reverted_beside_a_snapshot_that_may_have_been_remade` fails without the fix. The script that first showed the bug no longer does.
