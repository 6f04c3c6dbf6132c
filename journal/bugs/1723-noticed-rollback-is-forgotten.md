# Bug 1723: a rollback that was noticed is trusted after a reboot

Status: fixed.

## How it showed

An outside test of the project's own suspicions rolled a host back, let it notice, and rebooted it with `--trust-drives`. It began an era with two that had missed a write, and the two intact hosts were refused.

## Cause

The finding was kept only in the run directory.

## Fix

An empty file in the folder keeps it until an epoch lists the node's start (`membership/signs.rs`). 0.2.0 ignores that file, so the format is unchanged.

## Tests

`resuming::a_rollback_that_was_noticed_is_remembered_until_the_host_has_caught_up`. It fails if the file is ignored.
