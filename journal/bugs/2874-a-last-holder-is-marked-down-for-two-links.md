# Bug 2874: a last holder with two broken links is marked down, and isn't read from

Status: fixed.

## How it showed

In an outside test of partial cuts, on six nodes, in 2 runs of 2. Health was `ok` with the two cuts. Then two other hosts were killed, and reads failed after 25 s. With one cut they didn't.

## Cause

With two of its watchers dead, the holder's two accusers are a majority. No detour was kept to a node that was marked down, and none was looked for.

## Fix

A detour that works is kept, whatever the epoch says. And while two or more members aren't up, a call that fails to one of them starts a search too (`peers/src/detours.rs`). That is below every caller, so it isn't only for reads.

A single dead host costs nothing more. With several, each costs a node that keeps calling it a few pings every 8 s or so. No call waits for those searches, and they have their own limit, so that they hold up none for a node that is up.

## Tests

`partial_cuts::a_last_holder_with_two_broken_links_is_read_by_way_of_others`, which was expected to fail.
We guessed that a log's third keeper had the same fault. But `a_last_keeper_that_is_marked_down_is_written_to_by_way_of_others` passes without this fix too, in three timings of its faults. Why wasn't traced: the keeper may move the log by its own detours.
