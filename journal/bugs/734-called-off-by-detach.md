# Bug 734: after a migration is called off with `detach`, the VM's next boot is held

Status: fixed.

## How it showed

A tester detached a migration's destination while QEMU 7.2 was copying the guest, which then read. The migration was cancelled, the node restarted cleanly, and the VM shut down. Its next boot at the same node was held until `attach --force`. No data is lost or wrong.

## Cause

With one part, a read while QEMU copies counts as part of a save ([bug 25](25-migration-forgets-reads.md)), and only a hand-over by the same run ended that doubt.

## Fix

[Bug 640](640-cancelled-migration-leaves-a-doubt.md)'s, which the tester's build lacked: the cancellation withdraws the doubt. If the node restarts before the cancellation, the doubt stays, as that bug's known issue says.

## Cost

None.

## Tests

`a_vm_boots_again_after_a_migration_that_was_cancelled_once_its_destination_had_been_detached` fails without that fix. In the original case the VM now boots.

## Attack

A tester detached the destination while QEMU 7.2 copied a real guest, which then read. The copy was cancelled, or failed because the destination's QEMU was killed. After a restart of the node, the VM booted both times.
After a third such copy the guest read during a save, and its node was killed. That saved state was held, and the next `attach` without `--force` was refused. The commit changed no existing test.
