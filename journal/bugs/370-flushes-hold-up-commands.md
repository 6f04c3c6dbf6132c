# Bug 370: while write-back has no room, a `writeback` VM's flushes hold up commands for its disk

Status: fixed.

## How it showed

A review of the fix of [bug 307](307-flushed-guest-gets-errors.md) filled the drives for objects, and scaled the bound on commands down to 128. After a guest had trimmed and flushed 200 times, a change of the disk's limits ended as "unknown".
A new attachment, as after a restart of the VM's node, waits for the same bound.

## Cause

The marks around cached writes counted as commands, of which a log may have 32,768 since its checkpoint. That fix made two of them for every flush, where there had been four a second. So any guest could soon reach [bug 166](166-too-many-opens-while-full.md).

## Fix

They no longer count (`gateway/disk/session.rs`). There are at most two for each write or trim, and they are charged to the disk's memory as those are, so the tail is no longer than trims alone can make it.

## Cost

None.

## Tests

`a_vm_that_keeps_flushing_on_full_drives_holds_up_no_command_or_restart` failed without the fix.

## Attack

A review read it, and ran nothing. One function decides what is counted, in an append, a replay and a checkpoint. `Unflushed` is appended only by a write that has been admitted, and `Flushed` only after an `Unflushed`, so the marks are bounded as said.
