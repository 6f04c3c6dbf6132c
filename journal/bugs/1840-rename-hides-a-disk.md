# Bug 1840: a tenant can make a disk that the operator can't reach, and two disks with one name

Status: fixed.

## How it showed

An outside test of the API renamed `a` to `b`, to `c` and back to `b`, with tickets in which it had put one id. The disk was listed, but no command found it.

## Cause

A name's link is told from others by its rename's ticket, which the caller chooses. The chore for the dead link removed the live one.

## Fix

Half of a link's id is now the catalog's count that its ticket saw. Of a disk's renames that saw one count, only one ever begins, whatever the caller sends. The hash of [bug 1835](1835-reused-ticket-says-done.md) wouldn't do by itself, since a caller can search for a collision. `check --repair` mends a disk that was hidden earlier.

## Tests

`renames_whose_tickets_have_one_id_leave_the_disk_its_name`. It wasn't run without the fix. The outside test's script no longer shows the bug.
