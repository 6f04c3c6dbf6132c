# Bug 627: a repeated import leaves the old draft, and says nothing

Status: fixed.

## How it showed

A tester killed an import's node, and repeated the import through another, as its message advised. That exited 0, and the first draft stayed, with its data.

## Cause

A disk can't be deleted while its gateway is silent, since it may have a client there. The import ignored that refusal.

## Fix

The import names each old draft that it couldn't delete, with the reason (`manage/import.rs`). The refusal stands, so the draft has to be deleted later. The message and the runbook now say so.

## Cost

None.

## Tests

`an_import_names_an_old_draft_that_it_cannot_delete` fails without the fix.
The original case was run again, and the repeat named the draft and the silent node.

## Attack

A tester ran the original case again: the repeat named the draft and the silent node. The rest was only read. If the disks can't be listed, old drafts are still passed over in silence, and the draft of an import that is still running is also named as "for you to delete".
