# Bug 1900: a later drive of a restored epoch counts as a good copy, and can cost old blocks

Status: fixed.

## How it showed

By reading; it was listed as a limit. A drive from after the backup turns up once the survey has ended. Undone writes have replaced blocks on it that the disk names, but it covers as much as any copy, so others can be rebuilt from it.

## Cause

Copies were compared by blocks only by the survey, or after a salvage.

## Fix

Nothing is [dropped](../dropping-copies.md) on such a copy's word. And an audit that finds writes beyond what an ended branch names asks the homes whether they have replaced a named block, and if so has them take it back from each other. That follows the drive's return, and each fill from it.

Health doesn't wait for the audit, so it can be `ok` before that has ended: by about a second in a small cluster. A block that no other copy has any more is still an error.

At first the audit did that even for a block that every home had lost. Each comparison handed garbage back, and so caused another audit, without end. The random salvages caught that.

## Tests

`returning::a_later_drive_of_a_restored_epoch_gets_back_the_blocks_that_it_has_replaced`.
