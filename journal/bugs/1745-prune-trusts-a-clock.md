# Bug 1745: `prune --keep` deletes the newest backup if a node's clock is slow

Status: fixed.

## How it showed

An outside test of backups made the newest backup through a node whose clock was two days slow.

## Cause

Backups were sorted by the time of their snapshots.

## Fix

`history.rs` orders them by their chains, by their snapshots' positions in one branch of a log, and by which earlier snapshots the disk had. `list` uses that order too, except for backups of 0.2.0. [The decision](../pruning-on-proof.md) has the options.

## Tests

`backups_are_ordered_by_their_history_across_full_ones_and_power_cuts` in the backup crate. It uses the new interfaces, so it was not seen to fail. The script that first showed it no longer does. Every snapshot of the seeded test has a random time.
