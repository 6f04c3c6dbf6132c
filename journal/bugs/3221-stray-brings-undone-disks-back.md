# Bug 3221: after a restore, one later folder asks for a loss that brings undone disks back

Status: partly fixed.

Harm: data.

Known issue: After a restore that left the anchors in place, a host with a later data directory is let in. If it starts before health has been `ok` again, or after `dismiss-loss`, and has the log of a disk that the restore undid, `status` advises `accept-loss`. That brings the disk back as `recovered-ID-N`, with its undone writes. Empty that host instead.

## How it showed

[An outside test](../folder-checks.md) restored five hosts by the runbook, to before two disks were made, and then started one host on its later volume. `status` said that two logs couldn't be taken over. After `accept-loss --yes` both disks were listed, and one lacked 4 MiB, so health stayed `degraded`.

It showed in all six rounds with such anchors, with one later folder or two, and with their own anchors or without. No restored or new disk read anything wrong. Emptying the later folders made health `ok`.

0.3.0 refuses that folder, and so does this release if the anchors were deleted for the restore. Promise D24 says that no disk reads undone blocks, and a disk that is brought back does.

## Cause

The restored hosts take the later epoch from their anchors, as in bug [3220](3220-restore-leaves-former-hosts-out.md). So the later folder's epoch is an ancestor of theirs, and it passes for a member that was rolled back. The undone log is then one that four of its keepers have lost.

A keeper already set such a log aside if the catalog had never issued its id. But the restore's `accept-loss` salvages the catalog, which puts every id in doubt for good.

This page used to give the harm as a needless error. It is wrong data, on `status`'s own advice.

## Fix

The search for nameless disks ends only once it has listed every log that any member keeps. So a nameless log that turns up afterwards is from a folder of another time. Its keeper now sets it aside (`UndoneLogs::has_turned_up_late`), if every member has answered, it needs a salvage, and fewer than three of its keepers were removed or emptied. That last rule spares a real folder that returns to hosts which were emptied.

A log that has been set aside now stays so: later salvages and searches pass it over, by the stored note of [bug 2276](2276-undone-disks-are-at-stake.md), unless the catalog has its name again. Nothing of it is freed.

Refusing `accept-loss` until the host is emptied was only thought through. In a real loss, that host may have last copies.

## What is left

While the search is still on, such a log has the same bits as a real disk's, whose name was lost and whose salvage was cut short. Setting that aside would hide it. Nothing was tried for this.

## Tests

`anchors::a_later_folder_with_the_log_of_an_undone_disk_asks_for_no_loss_and_none_brings_that_back` begins with the steps of the former expected failure. `a_later_folder_that_comes_before_health_is_ok_again_asks_for_no_loss` is expected to fail.
