# Bug 1751: a resumed restore keeps whatever was written to its draft

Status: fixed.

## How it showed

An outside test of backups wrote to an interrupted restore's draft, as mounting it would. The repeat exited 0 with other bytes.

## Cause

It went on from the live draft, and used its snapshot only as a counter.

## Fix

A restore opens the draft, then takes a snapshot and asks for its diff from the record. If that isn't empty, it rolls back, or deletes a draft with no record, and begins again. It keeps the draft open until it has renamed it.
Always rolling back first was simpler, but leaves a gap before the opening, and is refused while the last gateway is silent. It costs one snapshot and one diff.

## Tests

`backups::interruptions::a_resumed_restore_undoes_what_was_written_to_its_draft` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
