# Bug 1998: of 20 or more peer-to-peer migrations from one host, some fail

Status: partly fixed.

Harm: error.

Known issue: **Running, saving and migrating VMs.** If 20 or more `virsh migrate --p2p` run from one host at once, some fail, and their VMs run on at the source. Repeat those, or raise libvirtd's `max_workers`.

## How it showed

An outside test of the fixes for VMs found it. Of 22 at once, 76 of 88 failed, and their sources ran on. The fix of [bug 1802](1802-replaced-vm-migrates.md) had caused it.

## Cause

By the threshold: each holds one of the source libvirtd's 20 workers while it waits for its destination's hook, and the node's question to that libvirtd needs another.

## Fix

The questions give up at different times, so that the first few free workers for the rest. Then 7 of 44 failed. The error says to try fewer at once.

It stays because the node has no other source. libvirt's file of a domain's status has the job, but only root may read that, and the package's node isn't root.

## Tests

`as_many_peer_to_peer_migrations_as_libvirtd_has_workers_succeed` is an expected failure. It gives libvirtd one worker and one migration, so that nothing races. With five workers the same migration succeeds.
