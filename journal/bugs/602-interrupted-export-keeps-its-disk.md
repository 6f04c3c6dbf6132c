# Bug 602: an interrupted export of a capped disk keeps the disk for minutes

Status: fixed.

## How it showed

An attack on [bug 531](531-a-low-limit-fails-an-export.md)'s fix interrupted the export of a disk that was limited to 100 KiB/s. The command took 30 s to exit, and `disk delete` was refused for 49 s more.

## Cause

The end of the client's stream was behind the requests that it had sent ahead, and the node read only four at a time. Once it did notice, it still saw those four through their wait for the limits.

## Fix

The node reads up to 16 requests ahead, so it sees at once that the client has left, and it then drops those under way (`api/src/server/session.rs`). In the original case the command now exits at once, and the delete succeeds.

It reads only one write ahead, since each holds a chunk. So an interrupted import is noticed only when its writes have been taken, or its connection has closed.

## Cost

An import holds one more MiB of the node's memory. The dropped reads still count against the disk's limits.

## Tests

`an_interrupted_export_leaves_the_disk_without_waiting_for_its_limits` fails without the fix.

## Attack

A tester ended exports of a capped disk with SIGINT, SIGTERM and SIGKILL, on real processes. Each time the command exited and the disk was deleted within 0.1 s.
Sixteen imports that were signalled at random moments left a whole disk or none. After twenty killed exports, the next was exact. Nothing broke. An import into a capped disk was not tried. No existing test was changed.
