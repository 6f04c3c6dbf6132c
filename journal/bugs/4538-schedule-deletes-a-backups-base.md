# Bug 4538: `backup create` fails if a schedule deletes the snapshot that it builds on

Status: open.

Harm: error.

Known issue: **Backups and mirrors.** A `backup create` by hand to a schedule's store exits 1 with "there is no such snapshot" if the schedule meanwhile deletes the snapshot that it builds on. Repeat it, or use another store if reading the chain back takes longer than a period. No test repeats it.

## How it showed

In an outside test of backups, by a model, in 3 runs of 3. No snapshot had been named.

## Cause

Only read. The base is chosen before the chain is read, and only `NoRoomForSnapshot` leads to another try (`backup/src/create.rs`).

## Fix to try

No fix has been tried. Choose again if the base has gone.

The fix of [bug 4378](4378-store-forges-a-base.md) changed how a base is judged. This hasn't been rerun since.
