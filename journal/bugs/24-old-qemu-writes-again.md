# Bug 24: after a migration, the source's finished QEMU overwrites what the guest has saved since

Status: fixed.

## How it showed

A write waited in the ring while the source's node was away, and the migration ended. The guest finished that write at the destination, and saved another. The source's node returned, and the first write landed on top.

## Cause

QEMU reconnects and starts its rings even when its guest has left. The node took that for a migration that had been called off.

## Fix

The disk's log names the one device that may be served, and every start of the rings is committed there first (see [bug 23](23-migration-repeats-a-write.md)). An arrival replaces the name, so the old QEMU gets only errors, and
doesn't open the disk. If its guest had reset the device, it is refused because the last device was at another node. If the old QEMU starts first, that voids the hand-over, and the destination is never served.

## Cost

A commit at each reconnection and resumption. A guest that has been served at the destination can't be resumed at the source.

## Tests

`the_old_qemu_gets_only_errors_once_the_destination_has_been_served` fails without the fix. `a_reset_gets_a_guest_in_only_at_the_node_that_served_the_last` and `a_delayed_record_changes_nothing` check the rule itself.

In the original case there is no hand-over, so the guest never runs at the destination. Resumed at the source, it finishes its write, reads it back, and has no complaints.

## Attack

A review read the rule with old QEMUs that return before and after an arrival, and with delayed records, and found no way for one to write. It found two ways in which a new QEMU was taken for an old one: see bug 28.
