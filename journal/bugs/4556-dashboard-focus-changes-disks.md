# Bug 4556: the keyboard's focus moves to another disk as the dashboard's rows change places

Status: open.

Harm: error.

Known issue: **Dashboard.** Under load, the keyboard's focus on a disk's link ends up on another disk as the rows change places. Check which disk you have opened. No test repeats it.

## How it showed

In an outside test of the dashboard in Chromium, by a model, on six nodes.

## Cause

It wasn't traced.

## Fix to try

No fix has been tried. Keep the focus with the disk, and not with its row.
