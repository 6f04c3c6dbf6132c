# Bug 2365: one backup that met lost blocks fails every later one

Status: fixed.

## How it showed

An outside test of the operator's tools made one backup after `accept-loss`, and then overwrote the lost ranges. Each later `create` failed, even with `--full`, which had worked in 0.2.0.

## Cause

An interrupted increment is finished first, from its own snapshot, and that could never be read.

## Fix

If that snapshot can't be read while the disk still answers, the increment is given up, and the backup goes on from an earlier base. A read that fails only for a while then costs what the interrupted run had sent.

## Tests

`backups_that_met_lost_blocks_neither_pile_up_nor_stop_a_later_one`, which wasn't run without the fix. The outside test's script no longer shows the bug.
