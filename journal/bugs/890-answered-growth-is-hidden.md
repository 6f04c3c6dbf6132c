# Bug 890: a write just after a resize can fail as past the disk's end, and so can an import

Status: fixed.

## How it showed

The check of the promises found it (D19, S5), with no fault. Of 38 imports of a 24 MiB image into five real nodes, 5 exited 1 with "the request is too long, or goes past the end of the disk".
Each was of a stream, whose draft disk grows as it is read. Nothing was lost.

## Cause

A client may see growth only once that is committed. The gateway took this to mean that no command at all was waiting to be committed, and otherwise kept the size that it had last shown.
But just after a resize is answered, the writer appends `Listed`, to record that the catalog has been told. A first request in that moment was judged by the old size.

fa0616ac has the same rule, but its import never grew a disk under a client.

## Fix

A session keeps the records that grew the disk until they are committed, each with the size before it. So it knows the committed size, whatever other records follow.

By reading, a client whose gateway has lost the log still goes by the last size that it was shown, until the log is back. That wasn't tried.

## Tests

`growth_that_was_answered_can_be_written_while_later_records_are_committed` writes a disk's new end from 0.1 to 6 ms after each of 59 resizes. It fails without the fix.
