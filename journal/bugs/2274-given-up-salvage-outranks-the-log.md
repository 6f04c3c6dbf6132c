# Bug 2274: a salvage that a rejoined host brings back outranks the real log

Status: fixed.

## How it showed

In an outside test of restarts. Each half of six hosts had gone on by `accept-loss` in turn, and a host of the first rejoined the second. `status` advised `accept-loss` for logs that were being served.
After a power cut and one lost folder a catalog shard stopped, until that host was emptied. [Bug 1729](1729-rejoin-erases-last-copies.md)'s fix caused it.

## Cause

A branch with more salvages supersedes any other, and its keeper never left it for one with fewer. Both took for granted that a salvage is never given up itself.

## Fix

A takeover chooses its branch without the logs that removed nodes have brought back, unless there is no other. If the members' log needs a salvage too, the two are a fork. Such a keeper drops its log once it sees the other served. No format changed.

## Tests

`a_salvage_that_a_removed_node_brings_back_does_not_replace_the_members_branch`, in the `log` crate, which wasn't run without the fix. The outside test no longer shows the bug.
Two simulations of it passed too. They weren't kept, since a host that has given up the cluster's voters is now refused by `--rejoin`. So no test has the keeper drop its log.
