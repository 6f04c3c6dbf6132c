# Bug 2572: the hook's final refusals say that it is safe to repeat them

Status: fixed.

## How it showed

An outside test of the fix for [bug 2450](2450-exit-1-after-a-change.md). A restore over a changed disk exited 3, and said that an earlier step had taken effect.

## Cause

The hook had reserved the disks, which counted as a change. But libvirt follows a failed start with a `release`, which undoes that.

## Fix

A failed `start` forgets its changes. A step whose own outcome is unknown still exits 3.

## Tests

`an_nbd_domain_is_restored_only_on_a_word_that_is_good_for_one_state_of_its_disks` checks the status, and that nothing stays reserved. The script that first showed the bug no longer does.
