# Bug 772: `check` doesn't say which bytes are gone if every copy is damaged

Status: open.

Known issue: if every copy of an object has damaged blocks, as when a lost majority takes a large write that had yet to be written back, `check` names the object but not the bytes that are gone. Reads of those fail. The [runbook](docs/runbook.md) says which 4 MiB to copy out and zero.

## How it showed

A tester followed the runbook's "A lost majority" under load. A saved write of 256K had lost its three holders. After `accept-loss`, `check` said only that each home "has damaged blocks". With the write already written back, it named the bytes. No wrong data was read.

## Cause

The salvage writes the staged write back as damaged. `check` works out lost blocks only for objects that are absent or behind (`node/check.rs`), and a holder doesn't answer `Missed` for a damaged copy. By reading, rot in all three copies of a block does the same.

## What was tried

Nothing was built. `Missed` could count damaged entries, but a check without `--repair` leaves the rot that it finds unmarked, and a suspect page may yet read well. The operator overwrites what is named, so a list that is wrong is worse than none.

## Cost

None.

## Tests

`a_check_names_the_bytes_of_a_large_write_that_was_lost` is expected to fail.
