# Bug 613: forcing a migration to a new host lets another host's old QEMU back in

Status: fixed.

## How it showed

An attack on [bug 570](570-forced-out-host-renamed.md)'s fix found it, which had caused it. n0 was detached by force, with its QEMU left trying to reconnect. `migrate` to a new node on another host was refused, and then forced, since no QEMU was there.
A later `migrate` to n0 needed no `--force`, and the old write landed on saved data.

## Cause

`--force` cleared the mark of every node that the destination might have been. But the operator's word is only about the destination's host.

## Fix

It clears only the destination's own mark, and only if that node hasn't moved since its part was granted. The word holds for as long as the new part lasts and its node stays where it is.

## Cost

Availability: while a forced-out node's mark stands, every migration of that reservation to a newer node needs `--force`, and not only the first. A dead host's mark stands until the reservation ends.

## Tests

`predecessors::forcing_a_migration_to_a_new_host_does_not_vouch_for_one_that_was_detached_by_force` failed without the fix, with the old write on the disk.
Bug 570's test had required that the word be needed only once, even after another `detach`. It now repeats the `migrate` while the part lasts.
