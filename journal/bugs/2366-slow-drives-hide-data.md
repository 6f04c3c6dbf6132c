# Bug 2366: drives that are only slow hide the last copies, and guests get errors

Status: fixed.

## How it showed

An outside check of recorded requests gave drives syncs of 400 ms. Each node left all but one aside, and 19 to 100 of 100 reads failed. One such drive was enough while two hosts were down. After `repair-after`, `status` called the data lost, and advised replacing ten sound drives. Nothing was lost. 0.2.0 did the same.

## Cause

A drive that was left aside came back only after probes of under 300 ms, whatever it held.

## Fix

A drive that has answered a probe since, however slowly, serves again as soon as it is needed (`drives/need.rs`). It is needed if a reader keeps coming back for the same blocks for 2 s, or if it has been given up, and three hosts may have lost copies since the last all-clear. It may then take 3 s over an operation, until it is quick again.

Two other ways were only thought about. Taking every slow drive back would have one dying drive slow its whole node for ever. Reading from a drive that is aside would have needed a second form of each kind of read, and wouldn't unite a copy with its newer patches.

Such a read waits about 2 s.

The first version went by `losses.found`, which a survey doesn't set. Its test passed without any fix, since too few of its drives were slow.

## Tests

`slow_drives_serve_once_a_read_or_the_cluster_has_no_other_copy` fails without the fix. The outside test's script no longer shows the bug.
