# Bug 780: health is `ok` in the moments before a node is marked down for its drive

Status: fixed.

## How it showed

The swarm found it, in seeds 2390 and 3671 at dd48a2c. A slow drive had just been mended, with a write still under way. Health was `ok`, its node was marked down 0.6 s and 0.06 s later, and the check that follows an `ok` found that node's copies behind.

## Cause

A node asks to be marked down when two looks in a row, 4 s apart, find a write that has taken 4 s. Between them it knew of the stall and reported nothing. So `recovery watch` could let an operator stop the next host just then.

## Fix

After the first such look, a node reports a problem for as long as a write from before that look is still under way (`node/drive_watch.rs`). A node that was only paused finishes its writes at once, and so reports none.

## Cost

Health leaves `ok` up to 4 s sooner for a stalled drive, and for a write that takes over 4 s and then ends. Before the first look, which may be 8 s into a stall, it can still be `ok`.

## Tests

`health_is_not_ok_just_before_a_node_is_marked_down_for_its_drive`.
