# Bug 4550: the nightly backup loop of 0.3.0's runbook fails once any disk is in the trash

Status: open.

Harm: error.

Known issue: **Backups and mirrors.** `disk list --json` includes disks in the trash, and those that have left only snapshots. `backup create` refuses both, so the nightly loop of 0.3.0's runbook alerts every night, though it backs up the other disks. Skip disks with the label `kelpie/deleted`. No test repeats it.

## How it showed

In an outside test of upgrades and access, by a model, in 2 runs of 2. A program that follows 0.3.0's documents should keep working, unless the changelog names the break.

## Cause

Only read. Listings include those disks (`catalog/src/shard/naming.rs`). The manual says so, and the changelog's breaks don't.

## Fix to try

No fix has been tried. Name it there, with the filter on that label.
