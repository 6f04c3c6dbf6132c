# Bug 1901: after a restore, the survey can pass a disk that has lost blocks

Status: fixed.

## How it showed

By reading.

## Cause

Asked whether later writes had replaced named blocks, a home said no if it couldn't read its map. And one no was enough, while the other homes were silent.

## Fix

The survey needs a sure answer from every home, and otherwise leaves the disk unfinished.

## Tests

None shows the bug. The tests of bugs 1420 and 1480 run the new question.
