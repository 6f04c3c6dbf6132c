# Bug 4205: hosts take their busy drives for hung, and are marked down over and over

Status: fixed.

## How it showed

An outside test with capped drives, by a model, lost one host of six on drives of 150 I/Os a second, beside busy readers. Four of the other five were marked down, 7 to 10 times in 100 s, and repair didn't end.

## Cause

The node took a batch of 4 s for a stall, if some operation also lasted 400 ms in the kernel. With 64 there, every operation does on a drive that ends under 160 a second. It never asked whether operations were ending.

## Fix

A drive [is busy](../busy-or-hung.md) if it keeps ending operations that took about as long as its oldest has. If the store is in the data directory, that excuses the keeper's operations there too.
A long batch on one drive no longer lets a slow operation on the log device count.

Readers still starve write-back on such drives. That is the scheduler's fault, and isn't touched here.

## Cost

A host whose drive is slow, but does 20 operations a second, stays up and keeps its share of the copies. Gateways go round it only for requests.

## Attack

An outside test of that fix, by a model, capped one host's drive at 5 reads and 5 writes a second. 0.4.0 marked it down within 20 s. With the fix it stayed up, and repair never ended. So a queue now excuses only a drive that does 20 operations a second. `a_node_whose_drive_has_all_but_stopped_is_marked_down` has that.

## Tests

`fitness::drives_that_are_busy_with_reads_are_not_taken_for_hung`, and for the other side `a_drive_that_holds_one_sync_is_stalled_however_much_else_it_ends`.

They weren't run without the fix. The busy test's writes may fail, since readers starve them on the simulated drive.

The outside tests' scripts for this, for bug 4206 and for the two attacks were each run once more, on the final code, and showed nothing.
