# Bug 4549: `disk tree` shows old clones under a new snapshot of the same name

Status: open.

Harm: report.

Known issue: **Commands and health.** After a snapshot is replaced by one of the same name, `disk tree`, `disk show` and `disk list` give the new one as the parent of the old one's clones. Give each version of an image a name of its own. No test repeats it.

## How it showed

In an outside test of a hosting company's work, by a model, in 2 runs of 2. Unpatched clones were shown as clones of the patched image, while `snapshot list` counted them rightly (C7).

## Cause

Only read. Clones are matched by the snapshot's name (`kelpie/src/manage/tree.rs`).

## Fix to try

No fix has been tried. Put the snapshot's `content_id` in `parent`.
