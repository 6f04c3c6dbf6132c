# Bug 307: a `writeback` VM that had flushed everything gets only errors after its node crashes

Status: fixed.

## How it showed

In looking for the part of [bug 80](80-snapshot-refused-while-node-is-silent.md) that could be fixed. A guest wrote and flushed 40 times, and its node was restarted. Its next flush said that writes had been lost, though none was unsaved.

## Cause

A flush was put on record at most twice a second, in bursts of 16. After the others, the log went on saying for a second that there might be cached writes.

## Fix

Every flush is put on record (`gateway/disk/reserved/unflushed.rs`), and none is answered until that record is committed (`gateway/disk/write.rs`).

## Cost

That of bug 80: the first write after each flush waits for the keepers' drives.

## Tests

`a_crash_is_only_a_pause_for_a_writeback_vm_however_often_it_has_flushed` failed without the fix.

## Attack

A review sent several flushes at once. The first appended the record, and the others were answered without waiting for it, so a crash just then still gave the guest only errors. By reading, a flush that outlived its session lost its record too.
A flush now waits for the newest such record, and appends it again in a new session. `a_crash_is_only_a_pause_for_a_writeback_vm_that_flushed_on_two_queues_at_once` failed without that.

A second review read that change, and ran nothing. A flush that outlives its session now does what a new one would: it waits for withheld writes that were answered, and then for the newest answered one, which `resume` carries over. A fenced attachment ends the loop.
