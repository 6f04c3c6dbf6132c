# Bug 2200: damage to a keeper's files brings back a checkpoint of an undone history

Status: fixed.

## How it showed

[The keeper's files](../keeper-file.md) listed as a limit that what a lost frame removed may come back, marked as damaged. Reading who uses such entries led here. It repeats on one keeper with its real files, on a simulated drive.
That a takeover then serves the checkpoint is only read.

## Cause

A keeper that joins a branch removes its mark and records of any other. If the frames with that removal and the new mark are lost, and a later duty isn't, the old ones are back under the new branch's name.
The keeper counts as lost, but a takeover starts from the highest mark of any keeper on its branch, and an undone one is often higher. Within one history, what comes back was once true, and does no harm.

## Fix

The duty names the mark that was dropped, and the highest generation of the records (`keeper/disowned.rs`). A start drops those again. Storing the like in the new branch lifts the note first.
That is a new layout, so format 10 has none, and the bug stayed open until [no node ran on that](../no-format-10.md). Only the last mark that was dropped is named.

These were only thought through:

| Option | Why not |
|---|---|
| Ignore what a damaged keeper has, and empty it when it is seated | It may have the last copy of a write. |
| Compare with the duty from before the gap | Its segment may have been recycled. |

## Tests

`keeper::disowned::tests::damage_brings_nothing_of_another_branch_back`. The same in format 10, where the fix was off, was an expected failure, and went with that format.
