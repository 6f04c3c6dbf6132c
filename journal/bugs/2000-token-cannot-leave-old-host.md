# Bug 2000: a hook with a `vm-host` token can't receive a VM from a node of 0.2.0

Status: fixed.

## How it showed

An outside test of the fixes for VMs found it. The package's own hook has the secret, and is unaffected.

## Cause

It is the cost of [bug 1990](1990-host-token-takes-any-disk.md)'s fix. A node of 0.2.0 can't agree to a migration.

## Fix

Since 0.4.0 no node talks to one of 0.2.0. Until then there was none, since letting the token through would have let it take any disk of such a node.

## Tests

`a_hosts_token_gets_a_disk_only_if_its_source_or_a_manager_agrees`. The expected failure, which needed a stub of 0.2.0, is deleted.
