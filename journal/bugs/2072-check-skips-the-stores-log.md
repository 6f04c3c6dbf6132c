# Bug 2072: `check` never reads a store's log

Status: fixed.

## How it showed

In an outside test of the operator's tools. With a page rotten in both mirrors, `check` passed. After a restart in which two other drives were emptied, 8 of 16 objects had no copy.

## Cause

Only the scrubber and `check --repair` read the log, which has every copy's root.

## Fix

A plain check reads it too, a share with each copy, so a check of all disks covers it. It reads the second mirror only where the first is bad. The store mends its log from memory, and its copies are reported as damaged until it has.

## Tests

`unread_copies::a_check_that_passes_leaves_no_rot_in_a_stores_log`.
