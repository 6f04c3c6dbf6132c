# Bug 167: on full drives, blocks of an object that is in two pieces can't be read

Status: open.

Known issue: If all three of an object's holders missed its latest writes, as when they were full or down, and the drives then fill, its older blocks can't be read until room is made. Nothing is lost.

## How it showed

In one of about 650 swarm seeds whose drives stayed full, a read waited for the holders for 25 s and failed, through each of five gateways. That seed wasn't traced further: the cause below came from reading, and a script then showed it.

## Cause

The homes have the object up to some version, and stand-ins have a patch from there on. Neither can vouch for an older block at the newer version, so `Objects::join_and_read` has one fetch the other's piece. That needs room.

## What was tried

Nothing was built. The reader could join them itself, if a holder's answer told "not written within my coverage" from "damaged" or "unknown". Without that, falling back to the older piece could return a stale block.

Until it is fixed, the swarm fills drives for good only with `kelpie-sim --fill`, and in `disks_that_fill_the_drives_can_be_read_and_deleted`.

## Tests

`an_object_that_is_in_two_pieces_can_be_read_while_the_drives_are_full` is expected to fail. Its control, with room, passes, and both read every piece once there is room.
