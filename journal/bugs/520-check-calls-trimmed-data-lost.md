# Bug 520: after a trim on full drives, `check` says that data is lost

Status: fixed.

## How it showed

A tester of the core found it, with no fault. The drives were full, and the guest trimmed 8 MiB. `kelpie check` said that the disk had lost those bytes, and `status` then warned of data with no copy. Every block read right.

## Cause

With no room for a checkpoint, the writer frees what that checkpoint would have given up. The check goes by the last committed one, which still names those objects. A rollback did the same.

## Fix

A disk's description lists the slots that have changed since its checkpoint. While write-back is behind, an object that a home lacks counts as unchecked, and not as lost or degraded, if it may have been freed:
no stored snapshot needs it, and its slot has changed or the disk has been rolled back. The check still fails, and says why. Anything else is judged as before.

## Cost

While write-back is behind, such an object that really is lost is only counted as unchecked. Its reads fail as ever, and a check names it once write-back has caught up.
A description has one more field (wire 9). A check of a disk that is behind still waits 20 s for each look at its inode.

## Tests

In `regressions::freeing_early`, `what_a_trim_has_freed_on_full_drives_is_not_called_lost`, `what_a_rollback_has_freed_on_full_drives_is_not_called_lost` and `a_check_on_full_drives_still_finds_a_block_that_is_lost` failed without the fix.

## Attack

A tester trimmed 8 MiB on full drives, on real processes, and in another run rolled back. `check` called nothing lost, and after the trim said that two objects may have been freed. Every block read right.
A real loss on full drives wasn't tried. No existing test was changed.

**The survey still makes a false report.** On full drives, with no trim, all five nodes were killed and started. In both runs `status` then said "data is lost or out of reach in: d", and advised overwriting or deleting it, until room was made.
Nothing was lost, and with room health was `ok`. `has_copies` takes a disk whose write-back is behind for a harmed one, as it did before this fix.

A check of a 1 GiB disk that was behind, and had incomplete copies, took three minutes.
