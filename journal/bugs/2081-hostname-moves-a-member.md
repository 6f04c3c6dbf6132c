# Bug 2081: hosts that booted under one hostname stopped the cluster

Status: fixed.

## How it showed

An outside test of situations that other systems' users have met.

## Cause

A member kept its name when its hostname changed, but took the new hostname as its host. Three nodes on one host can't save a write.

## Fix

Without `--host`, a member keeps the host that its stored epoch gives it, and logs a warning if the hostname differs. So a node that is really moved to a machine that has another must now be given `--host`.

## Tests

`members_that_boot_under_one_hostname_keep_their_hosts`, which failed before.
