# Bug 208: a guest that keeps resetting its snapshot's device strands other guests of that disk's snapshots

Status: fixed.

## How it showed

In a review of [bug 113](113-snapshot-blocks-migration.md)'s fix. One guest was saved. Another reset its device 256 times, in about two seconds, and the first could no longer be restored.

## Cause

The log kept the latest 256 hand-overs, whoever had made them, and every reset makes one.

## Fix

A hand-over names its QEMU's connection and counts its starts, and takes the place of that connection's earlier one (`front/device.rs`). So a guest holds one place, however often it stops.

## Cost

Format: that record is longer. A VM that is saved and then resumed can be restored only until it next stops its device.
A guest that has the node hang up on it gets a new place each time that QEMU reconnects, once a second. That is part of what is left of bug 113.

## Tests

`a_guest_that_keeps_resetting_its_device_does_not_cost_another_its_hand_over` fails without the fix. `a_snapshots_guest_keeps_only_its_latest_hand_over_whatever_their_order` checks a record that comes late.
