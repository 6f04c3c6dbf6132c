# Bug 1882: from about 90,000 logs on a node, removing one dead host was said to lose data

Status: fixed.

## How it showed

An outside test of stress.

## Cause

A node listed all its logs in one reply. That passed the 16 MiB of a message, and the node was taken for silent.

## Fix

If that call fails, other than by a timeout, the node is asked in 13 parts, by the logs' ids. A log and its pointer are in the same part, and so still of one instant. The call is new in format 11, so a cluster has the fix only after `cluster upgrade`.

## Tests

`a_dead_host_is_removed_unforced_although_no_message_can_list_a_nodes_logs`, with 600 disks and messages of 64 KiB. It failed before. The script that first showed it no longer does.
