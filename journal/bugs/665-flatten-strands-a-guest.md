# Bug 665: a flatten keeps a vhost-user guest from going back to its migration's source

Status: fixed.

## How it showed

A developer tested a lead from a tester's reading, in the simulator. A clone's guest arrived at its destination and wrote nothing, the clone was flattened, and the migration was called off. The source's device was refused, as before [bug 207](207-guest-lost-at-both-ends.md)'s fix. No data is lost or wrong.

## Cause

The log forgets the displaced device at the disk's next write. A flatten rewrites inherited blocks through the log, and that counted.

## Fix

Only a write with a serial counts, as every guest's has (`inode/meta.rs`). A flatten's have none, and change nothing that a guest can read.

## Cost

None.

## Tests

`a_flatten_does_not_keep_a_guest_from_going_back_to_its_source` fails without the fix. `a_write_or_a_trim_at_the_destination_keeps_a_guest_from_going_back_to_its_source` holds the other side. QEMU wasn't tried.

## Attack

A tester ran it with a real guest under QEMU 7.2, once each way. The guest arrived and read, the clone was flattened, and the destination's node and QEMU were killed. After the `detach` the guest carried on at its source, with the right data. Before the fix it didn't.
If it had written one block at the destination, the source was still refused. By reading, every write of a client has a serial.
