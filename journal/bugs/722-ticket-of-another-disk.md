# Bug 722: with another disk's ticket, the API changes that disk instead of the one named

Status: fixed.

## How it showed

A tester sent a delete to `/v1/disks/scratch/commands` with a ticket for `keep`. It answered 200, and deleted `keep`. The `kelpie` command can't make this mistake.

## Cause

A command goes to the disk in its ticket, so that it can't reach a later disk of the same name. Nothing compared that with the name in the path.

## Fix

A ticket has a checksum of its name, and commands on disks and reservations refuse one that doesn't match.

## Cost

One more field in a ticket, and the refusal `wrong_ticket`. A caller must pass the ticket on whole.

## Tests

`a_ticket_is_good_only_for_the_name_that_it_was_taken_for`. With both checks switched off, after the fix had been committed, it failed at the delete. The check on reservations wasn't switched off alone.
The tester's script, with real processes, no longer shows the fault.

## Attack

A tester sent a create, delete, resize, flatten, snapshot and rollback with another name's ticket to real processes. Each was refused, as were a name in another case and a ticket without its checksum. A ticket that had been refused still worked for its own name, and one for a deleted disk didn't reach its successor.
The `kelpie` command's clone, flatten, rollback, resize, attach and detach still worked. Nothing was found.
