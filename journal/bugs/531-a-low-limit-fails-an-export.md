# Bug 531: `disk export` fails on a healthy cluster if the disk has a low limit

Status: fixed.

## How it showed

A tester of the clients exported a disk that was limited to 30 KiB/s. The command exited 1 after 58 s, with "the node stopped answering".

## Cause

The client gave each reply 30 s, and counted the wait for the disk's limits. The node likewise took a client that had sent nothing for 120 s to have vanished, even if it was waiting for a reply.

## Fix

While a request is under way and the disk's limits are at work, the node sends `Reply::Throttled` every 2 s. That starts both time limits again. Imports use the same stream.

## Cost

The stream has a new frame. An older `kelpie` command fails with "a frame is malformed" if a newer node's limits hold one of its requests for 2 s.

## Tests

`a_transfer_waits_for_the_disks_limits_however_long_they_take` fails without the fix. `a_client_still_gives_up_on_a_node_that_is_stuck_without_limits` and `an_idle_client_loses_a_disk_that_is_throttled_for_others` hold the other side.

## Attack

A tester exported 4.5 MiB at 30 KiB/s from a real cluster. It took 154 s, and every byte was right.

An export that is interrupted keeps its disk, since the node sees the requests that it has taken through their wait for the limits. The command took 30 s to exit. At 100 KiB/s, `disk delete` was then refused for 49 s because of "a client".
At 30 KiB/s, no other node could open the disk until 168 s after the interruption. That breaks S2. At 5 MiB/s the disk was free when the command ended. It was fixed as [bug 602](602-interrupted-export-keeps-its-disk.md).
