# Bug 2423: a node whose only drive has failed is called full

Status: fixed.

## How it showed

A tester noted it, and the simulator repeated it: "out of space: n1; delete data or add nodes".

## Cause

A node with no drive in service reports no free space.

## Fix

Only a node with a drive in service is called full or nearly so. The failed drive has its own sentence.

## Tests

`advice::false_alarms::a_node_whose_only_drive_has_failed_is_not_called_full` failed without the fix.
