# Bug 2426: on full drives, a removal is said to take blocks that a trim has freed

Status: open.

Harm: report.

Known issue: While drives are too full for a disk's write-back, and three hosts have restarted or been lost since health was `ok`, `member remove` can list that disk as at risk for blocks that it has trimmed. Make room first.

## How it showed

It was a lead from [bug 204](204-last-copies-of-replaced-blocks.md), and the simulator showed it.

## Cause

A writer with no room for a checkpoint frees what its tail has trimmed, and the last checkpoint still names that. The stakes count a record only once its writer has ended, since one that runs may yet abandon it.

## Why it stays

A fix would take the writer's word on what is committed, and a mistake there would silence a true warning. Nothing was built.

## Tests

`regressions::freeing_early::what_a_trim_has_freed_on_full_drives_is_not_at_stake` is expected to fail.
