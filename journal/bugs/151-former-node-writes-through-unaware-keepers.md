# Bug 151: A replaced node's old VM writes to its successor's disk, if the keepers haven't heard of the replacement

Status: fixed.

## How it showed

In the simulator, from a doubt about the fix for [bug 137](137-removed-node-takes-namesakes-disk.md). A node froze, and a new host took its name while three of the disk's keepers were out of reach. They came back but got no epochs.
The new VM wrote, the old node woke, and its VM reconnected and had a write acknowledged.

## Cause

Reservations go by name, and only the keepers' epoch told the two nodes apart.

## Fix

The log tells them apart too. An attachment records its gateway's epoch in the reservation's part, and a node opens an export only once it has that epoch (`gateway/src/disk/reserved/mod.rs`). By then a former node knows what it is.
Connections that were open before were already ended by the successor's attachment. It is the same for a node that was removed before its name was taken.

## Cost

A node that starts on an older epoch than the one in which it last served an export opens that only once it has caught up, which any peer can see to. Format: eight more bytes in an ATTACH record and in each part.

## Tests

`a_replaced_node_writes_nothing_to_its_successors_disk_though_the_keepers_lack_the_epoch`, which failed without the fix.

## Attack

A review read it for a wait without end, and found none: a forced epoch skips 1,000 numbers, and one that a power cut hid is decided again. A successor that attaches between the look-up and the attachment ends the old node's pass. It ran nothing new.
