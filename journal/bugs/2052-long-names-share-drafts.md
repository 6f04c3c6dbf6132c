# Bug 2052: an import or restore deletes the draft of another long name

Status: fixed.

## How it showed

A review of the design found it by reading.

## Cause

A draft's name had only the first 96 of a name's 128 characters.

## Fix

A longer name's draft also has 20 bits of its hash, which is all that fits. A draft that 0.2.0 left for such a name is no longer resumed or cleared away; delete it.

## Tests

`whole_images::an_import_leaves_the_draft_of_another_name_that_begins_alike`. It failed before the fix.
