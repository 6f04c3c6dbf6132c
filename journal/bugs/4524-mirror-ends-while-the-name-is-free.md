# Bug 4524: `mirror --every` ends for good if its original's name is free for a moment

Status: open.

Harm: stop.

Known issue: **Backups and mirrors.** `kelpie mirror --every` exits 1 if its original is in the trash, or is just being replaced by a restore, and the mirror then stays as it was. Start the job again. No test repeats it.

## How it showed

In an outside test of backups, by a model, in 3 runs of 3. The manual says that the job repeats until it is stopped, and follows a replaced original.

## Cause

Only read. `is_final` includes `NoSuchDisk` (`kelpie/src/manage/mirror.rs`).

## Fix to try

No fix has been tried. Take that for final only at the first transfer.
