# Bug 3221: after a restore, one later folder asks for a loss that brings undone disks back

Status: open.

Harm: error.

Known issue: **Restoring or rolling back hosts.** After a restore that left the anchors in place, a host with a later data directory is let in. If it has the log of a disk that the restore undid, health is `unavailable` although every disk is served. `status` advises `accept-loss`, but that brings the disk back as `recovered-ID-N`, with its undone writes. Empty that host instead.

## How it showed

[An outside test](../folder-checks.md) restored five hosts by the runbook, to before two disks were made, and then started one host on its later volume. `status` said that two logs couldn't be taken over. After `accept-loss --yes` both disks were listed, and one lacked 4 MiB, so health stayed `degraded`.

It showed in all six rounds with such anchors, with one later folder or two, and with their own anchors or without. No restored or new disk read anything wrong. Emptying the later folders made health `ok`.

0.3.0 refuses that folder, and so does this release if the anchors were deleted for the restore. Promise D24 says that no disk reads undone blocks, and a disk that is brought back does.

## Cause

The restored hosts take the later epoch from their anchors, as in bug [3220](3220-restore-leaves-former-hosts-out.md). So the later folder's epoch is an ancestor of theirs, and it passes for a member that was rolled back. The undone log is then one that four of its keepers have lost.

## Tests

`anchors::a_later_folder_with_the_log_of_an_undone_disk_asks_for_no_loss` is expected to fail.
