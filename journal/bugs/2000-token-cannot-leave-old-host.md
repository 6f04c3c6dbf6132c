# Bug 2000: a hook with a `vm-host` token can't receive a VM from a node of 0.2.0

Status: open.

Harm: error.

Known issue: During the upgrade, a libvirt hook that has been given a `vm-host` token can't receive a VM from a node of 0.2.0. First run `kelpie disk migrate` for each disk, as a disk manager.

## How it showed

An outside test of the fixes for VMs found it. The package's own hook has the secret, and is unaffected.

## Cause

It is the cost of [bug 1990](1990-host-token-takes-any-disk.md)'s fix. A node of 0.2.0 can't agree to a migration.

## Fix

None, since letting the token through would let it take any disk of such a node.

## Tests

`a_hosts_token_receives_a_vm_from_an_old_node` is an expected failure. CI has no binary of 0.2.0, so a stub node behind the real API says that the source can't be asked. The real hook then gets the disk with the secret, and is refused with a token.
