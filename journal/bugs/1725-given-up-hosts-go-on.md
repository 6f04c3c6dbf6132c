# Bug 1725: hosts that were given up serve an ended export

Status: partly fixed.

Harm: data.

Known issue: Four voters with `--trust-drives` that were given up together serve old data if they start out of the cluster's reach. Two sides that have given each other up both go on serving. Keep such hosts stopped. No test repeats it.

## How it showed

An outside test of the project's own suspicions gave up three of six hosts that had `--trust-drives`, and booted them behind a partition. They served the old VM, and went on after it healed.

## Cause

Three voters resumed unasked, and nothing stopped a history that had an era of its own.

## Fix

They lack [the margin](1722-resume-after-a-rollback.md), and [stop on meeting the real cluster](1726-ghosts-outlast-the-real-cluster.md). Four voters that were given up together still have the margin, and are ghosts until then.

## Tests

`rivals::hosts_that_were_given_up_do_not_resume_unasked_and_stop_on_learning_of_it`. No run of it without the fix is recorded.
