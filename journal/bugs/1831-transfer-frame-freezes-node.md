# Bug 1831: one 1 MB write from a tenant freezes a node for minutes

Status: fixed.

## How it showed

An outside test of the API limited its own disk to one I/O a second, and sent a transfer's write of 500,000 empty runs. The node grew from 70 to 1,400 MiB, and another customer's VM had no answer after 40 s.

## Cause

Only a frame's bytes were bounded, and every run was started at once, at 2.6 KB each. Each also read the whole list of writes that the disk's limit was holding back.

## Fix

A write may have 2,048 runs, one for each sector of a full chunk, and 64 of them are under way at once. A longer one is refused as soon as it is read. Kelpie's own clients send far fewer.

Reading showed that a held-back write stayed on that list after its client had left, so reconnecting could make the list any length. It now leaves the list with its request. The cost in speed wasn't measured.

## Tests

`a_write_of_too_many_runs_is_refused_and_one_of_single_sectors_works`. It fails with 0.2.0's binary. The outside test's script no longer shows the bug.
