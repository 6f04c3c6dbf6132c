# Bug 1999: an NBD domain that was saved under 0.2.0 can't be restored

Status: open.

Harm: error.

Known issue: libvirt's hook refuses to restore an NBD domain that was saved before its host's node and libvirtd were restarted into 0.3.0. Start such domains before upgrading, or boot them with `virsh start --force-boot`.

## How it showed

An outside test of the fixes for VMs made a managed save, upgraded the node, and started the domain. Its disk was untouched.

## Cause

It is the cost of [bug 1040](1040-saved-guests-that-carry-no-stamp.md)'s fix. 0.2.0 recorded nothing at a save, so nothing shows that the disk is unchanged.

## Fix

None, since accepting such a save would let stale ones through too. The guide to upgrades has the step.

## Tests

`a_domain_that_was_saved_before_the_upgrade_is_restored` is an expected failure. CI has no binary of 0.2.0, so the save is made with a hook that ignores `started` and `stopped`, as that release's did.
