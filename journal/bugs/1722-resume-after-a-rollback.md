# Bug 1722: one rolled-back host and a resume give stale reads, and two clusters

Status: fixed.

## How it showed

An outside test of the project's own suspicions put one voter back on an old snapshot of its volume, beside two that had been off since. After a power cut those three started first, and `status` asked for a resume. The disk then read older data, and both sides said `ok`.

## Cause

Three attested voters or keepers were a quorum. Three of five share only one with the three that stored a write, so they bear no unseen rollback.

## Fix

Going on takes four (`QUORUM_WITH_MARGIN`), so [three have no margin](2230-three-voters-have-no-margin.md). `resume --yes` waives that for the processes that are running, and is stored nowhere. The models of histories and epochs have the rule, though they were written after the code.
[Bug 1726](1726-ghosts-outlast-the-real-cluster.md)'s fix ends the two clusters.

It costs availability: a disk with two keepers away now waits for the operator even with `--trust-drives`, and so does a cluster of four with one away. A node that still runs 0.2.0 [asks for no margin](2235-an-old-node-resumes-without-a-margin.md).
Two unseen rollbacks can still defeat a plain resume.

One of 21 runs of the first case ended with the two sides merged and a saved block gone. The simulator repeats that, with the margin taken out, by holding up agreement while the three resume. They then begin a branch of the log but no era, so nothing keeps the sides apart, and the real cluster takes their branch for the newer. A waiver now counts only for keepers that an epoch lists.

## Tests

`rivals::one_host_that_was_rolled_back_long_ago_does_not_resume_with_two_that_slept`, `rivals::the_real_cluster_takes_nothing_from_hosts_that_resumed_on_a_false_word` and `resuming::four_of_five_go_on_and_bear_a_rollback_that_left_no_sign`. Each gives a wrong answer with the margin and that listing taken out.
