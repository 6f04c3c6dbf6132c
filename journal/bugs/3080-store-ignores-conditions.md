# Bug 3080: on an S3 store that ignores `If-None-Match`, two backups take one name

Status: fixed.

## How it showed

A review of what Kelpie assumes of other software backed two disks up under one name, on a mock that accepts the header and ignores it. Both commands exited 0, and the name restored as only one of the disks (D27).

## Cause

Conditional writes take the place of every lock in a store. The manual asked for them, and nothing checked.

## Fix

Before a command's first conditional write, and before a backup sends anything, it writes the store's marker on condition, knowing that it is there. If that succeeds the store is refused. Listing, verifying and restoring need no condition, and still work.

This finds a store or proxy that never honours the header. It can't find one that fails to only when two writes race.

## Cost

One empty request for each backup, and two for a prune that needs a condition.

## Tests

`conditions::a_store_that_ignores_conditions_takes_no_backup_and_still_restores`, in the crate `backup`.
