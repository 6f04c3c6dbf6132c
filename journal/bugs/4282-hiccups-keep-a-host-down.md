# Bug 4282: a host on probation that hiccups now and then stays down, and goes out

Status: fixed.

## How it showed

In an outside test of membership, by a model, in 2 runs of 2. After four falls, a pause of 1.5 s every 30 s kept a working host `down`, and then `out`. Its guest never waited over 2 s, but `disk detach --if-down` took its disk.

## Cause

[Probation](3701-a-slow-host-goes-down-and-up.md) wanted up to 120 prompt beats in a row, and one late beat began the count again. A pause that short marks no node down.

## Fix

The count begins again only after a lapse of five beats, which is what marks a node down. A shorter one only holds it up. The watcher now hears how late a beat is, since a pause of any length makes just one late beat.

Letting falls expire while the node is down was only thought through. That takes ten minutes, by when it is out.

`--if-down` still goes by the epoch, so it can take a disk during the minute that a probation may last.

## Tests

`hiccups_that_would_mark_no_node_down_keep_none_down`, in `membership/tests/membership/detection.rs`, left the node down before the fix.

The outside test's script no longer shows it on real nodes.
