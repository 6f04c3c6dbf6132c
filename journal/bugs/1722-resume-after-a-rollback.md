# Bug 1722: one rolled-back host and a resume give stale reads, and two clusters

Status: fixed.

## How it showed

An outside test of the project's own suspicions put one voter back on an old snapshot of its volume, beside two that had been off since. After a power cut those three started first, and `status` asked for a resume. The disk then read older data, and both sides said `ok`.

## Cause

Three attested voters or keepers were a quorum. Three of five share only one with the three that stored a write, so they bear no unseen rollback.

## Fix

Going on takes four of five (`quorum_with_margin`), and all of a set of three or four. `resume --yes` waives that for the processes that are running, and is stored nowhere. The models of histories and epochs have the rule, though they were written after the code.
[Bug 1726](1726-ghosts-outlast-the-real-cluster.md)'s fix ends the two clusters.

It costs availability: a disk with two keepers away now waits for the operator even with `--trust-drives`, and so does a cluster of four with one away. A node that still runs 0.2.0 asks for no margin.
Two unseen rollbacks can still defeat a plain resume. One of 21 runs of the first case ended with the two sides merged and a saved block gone. That run's cause wasn't established. A waiver now counts only for keepers that an epoch lists, so that ghosts begin no branch which the real cluster would take for the newer.

## Tests

`rivals::one_host_that_was_rolled_back_long_ago_does_not_resume_with_two_that_slept`, `rivals::the_real_cluster_takes_nothing_from_hosts_that_resumed_on_a_false_word` and `resuming::four_of_five_go_on_and_bear_a_rollback_that_left_no_sign`. No run of them without the fix is recorded.
