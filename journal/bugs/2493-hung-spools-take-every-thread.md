# Bug 2493: spools on a hung drive can take all of an event loop's blocking threads

Status: fixed.

## How it showed

In a review of [bug 142](142-long-read-hangs-up.md). Each NBD connection's spool took a thread to write, read or close its file, and an event loop has 32. Sockets' notes, name look-ups and the secret's files would then wait too.

## Fix

All of a node's spools share 16 threads (`spawn_job` in `nbd/src/spool.rs`).

The same review feared that stalled clients could hold all of the spool's room. A connection gets an eighth of what is left, so it takes dozens, and the others then meet only [bug 77](77-outages-add-up.md) and bug 142.

## Tests

`files_on_a_hung_drive_leave_threads_for_other_work` fails with the bound lifted. No real drive was hung.
