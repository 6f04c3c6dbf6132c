# Bug 481: a QEMU that is slow to start stays reported as having missed its node's restart

Status: fixed.

## How it showed

A reading of [bug 360](360-paused-migration-misses-restarts.md)'s test for races found it. A vhost-user client that takes over 3 s from connecting to its handshake is reported as `silent_at`, and stayed so until its guest started the device.
At a migration's destination that is the whole migration. The advice, to pause and resume the VM, was needless but harmless. It was shown with the test driver, and not with a real QEMU.

## Cause

A handshake stopped a report that was yet to be made, but didn't withdraw one that had been.

## Fix

It now withdraws it, as a hang-up does (`vhost/session/commands.rs`). The line in the node's log stays.

## Cost

One more record in the disk's log, in that case only.

## Tests

`a_qemu_that_was_only_slow_to_start_is_no_longer_reported_once_it_has_spoken` fails without the fix.

## Attack

A tester held a real QEMU for 5 s between its connection and its handshake. It was reported as `silent_at`, and no longer 2 s after the handshake.
A script then made 66 handshakes at or just after the 3 s, half of them while three of five nodes were paused. None stayed reported. No existing test was changed.
