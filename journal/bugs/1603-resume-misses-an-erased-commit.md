# Bug 1603: a resume can't see a last commit that was wholly erased

Status: partly fixed.

Harm: data.

Known issue: If a keeper's drive loses its last synced write without a trace, and the other two hosts that had that write stay away, `cluster resume --yes` goes on without it. Waiting for those hosts is safe.

## How it showed

By reasoning: it is what the fix of [bug 1180](1180-resume-covers-rot-in-a-last-frame.md) leaves. The operator's word is true, and only one folder is damaged, so it breaks D2. An outside test then showed it on real processes, with one zeroed page.

## Cause

A keeper notices a damaged last frame by what is left of it. If both its ends are destroyed, the file is the same as if it had never been written.

## Fix

A plain resume and `--trust-drives` now keep [a margin](1722-resume-after-a-rollback.md), which bears this.
Two ways to end the rest are untried: filling unwritten space with a pattern, and writing each frame's serial to a second place at the same time.

## Tests

`resuming::a_resume_with_a_margin_bears_a_last_frame_that_was_wholly_erased`. `a_resume_without_a_margin_notices_a_last_frame_that_was_wholly_erased` is expected to fail.
