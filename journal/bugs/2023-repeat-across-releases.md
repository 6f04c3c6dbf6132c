# Bug 2023: a repeat with the same ticket is refused while two releases run

Status: fixed.

## How it showed

An outside test of the fixes sent a command to a 0.2.0 node, and the same body to an upgraded one. The repeat got 409, although the command had been done.

## Cause

The fix of [bug 1835](1835-reused-ticket-says-done.md) gave the command another id than 0.2.0 does. That had been foreseen, and wrongly judged harmless.

## Fix

A node changes a ticket's id only while every member that isn't out runs 0.3.0 or later. So bugs 1835 and [1840](1840-rename-hides-a-disk.md) end with the last host's restart. Two copies of a command on either side of that one epoch still count as two commands.

## Tests

Only the outside test's script, which runs both releases, and no longer shows the bug. The project's harnesses have no node of 0.2.0.
