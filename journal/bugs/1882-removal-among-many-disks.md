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

## At full size

It was run on real processes at 05781b6d, with drives in memory, on a busy machine. Each cluster had 130,548 disks, of which 40 had data. That is what 131,072 creations gave, since each shard of the catalog holds 8,192.

| Hosts | Dead | Command | Took | Named |
|--:|--:|---|--:|---|
| 5 | 0 | `accept-loss` | 2.7 s | nothing: "no node is known to be missing" |
| 5 | 1 | `accept-loss`, as a preview | 3.3 s | that host, no disk, and no other node as silent |
| 5 | 1 | `member remove` | 5.7 s | nothing. It exited 0 without `--yes`, and the 40 disks read right |
| 8 | 3 | `member remove` | 141 s | one disk's last copies, 23,279 disks' keepers and two shards', no node as silent, and **113,667 disks as not looked over** |

The last is [bug 2660](2660-many-disks-are-unexamined.md). Three given hosts of eight are among the keepers of 10 logs in 56, which would be 23,312. The script failed before it compared the names, so only that count was checked.
The node that was asked peaked at 1,024 MiB of memory, which is beyond its bound ([bug 1886](1886-listings-outgrow-memory.md)).
