# Bug 1603: a resume can't see a last commit that was wholly erased

Status: fixed.

## How it showed

By reasoning: it is what the fix of [bug 1180](1180-resume-covers-rot-in-a-last-frame.md) leaves. The operator's word is true, and only one folder is damaged, so it breaks D2. An outside test then showed it on real processes, with one zeroed page.

## Cause

A keeper noticed a damaged last frame by what was left of it. Unwritten space was zeros, or a segment's earlier contents. So with both its ends destroyed, the file was the same as if the frame had never been written.

## Fix

Segments are filled with a salted pattern before they are listed. Wherever another frame could begin, the first page must still have a blank sector. Otherwise every log of that keeper is in doubt, and no operator's word covers it.
The disk then waits for another of its keepers, as it does beside a damaged one. [The journal](../last-frames.md) has the rival and the cost: each byte of the log is written twice.

Files that 0.2.0 made keep the old rule until `cluster upgrade`. A plain resume and `--trust-drives` keep [a margin](1722-resume-after-a-rollback.md), which bears this there too.

## Tests

`last_frames::a_resume_without_a_margin_notices_a_last_frame_that_was_wholly_erased` was an expected failure. It now also brings the other hosts back, and reads the saved write.
`wal/tests/wal/ends.rs` has zeros, rubbish and bad sectors, and a frame that begins a segment. The model `last_frames` finds the loss without `OnlyBlankIsUnwritten`.
The outside test's script no longer shows the loss, in one run, but it uses a plain resume, which the margin had already made safe.
With `--yes` put in, the disk waited and then had the write, and with nothing zeroed it was served at once, in one run each.
