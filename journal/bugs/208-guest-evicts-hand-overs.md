# Bug 208: a guest that keeps resetting its snapshot's device strands other guests of that disk's snapshots

Status: fixed.

## How it showed

In a review of [bug 113](113-snapshot-blocks-migration.md)'s fix. One guest was saved. Another reset its device 256 times, in about two seconds, and the first could no longer be restored.

## Cause

The log kept the latest 256 hand-overs, whoever had made them, and every reset makes one.

## Fix

At first a hand-over named its QEMU's connection, and took the place of that connection's earlier one. Since then [bug 113](113-snapshot-blocks-migration.md)'s fix has been undone, so a snapshot's guest can't be saved, and records nothing that another could push out.

## Cost

Bug 113.

## Tests

`migration_is_offered_neither_under_a_bare_name_nor_with_a_snapshot`. The tests of the first fix went with its code.

## Attack

A tester saved a real guest with a reserved disk. A guest of that disk's snapshot then unbound and bound its driver 300 times, and QEMU refused to save it, as [bug 113](113-snapshot-blocks-migration.md) says. The first guest was restored, and read right.
