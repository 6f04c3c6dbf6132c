# Bug 2452: an import that loses a race says that there is no such disk

Status: fixed.

## How it showed

For 73 of 180 losers, in a tester's 120 races for one name. Each race had one winner, with the right image.

## Cause

An import deletes the drafts of that name which aren't open, taking them for leftovers.

## Fix

The loser says that the name is taken. If the winner hasn't finished, it says that its draft was deleted, as by another import.

## Tests

`an_import_whose_draft_is_deleted_by_a_rival_does_not_say_that_there_is_no_such_disk` fails on the earlier program.
