# Bug 1999: an NBD domain that was saved under 0.2.0 can't be restored

Status: fixed.

## How it showed

An outside test of the fixes for VMs made a managed save, upgraded the node, and started the domain. Its disk was untouched.

## Cause

It is the cost of [bug 1040](1040-saved-guests-that-carry-no-stamp.md)'s fix. 0.2.0 recorded nothing at a save, so nothing shows that the disk is unchanged.

## Fix

Nothing upgrades from 0.2.0 any more, and 0.4.0 [keeps no records of saves](../restores-and-second-parts.md). Such a save is now like any other of an NBD domain: it is refused until an operator vouches for its disks, which 0.3.0 had no way to do.

## Tests

`an_nbd_domain_is_restored_only_on_a_word_that_is_good_for_one_state_of_its_disks`.
