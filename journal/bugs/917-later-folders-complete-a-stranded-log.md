# Bug 917: later folders bring undone writes back to a disk that a restore left stranded

Status: fixed.

## How it showed

[Random restores](../random-restores.md) found it, and their judge was changed to allow it. [An attack on eras](../attack-on-eras.md) counts it as a bug: the cluster had recovered and gone on, so those writes were undone, and the disk should have stayed an error.
No write that was saved since is harmed, as the disk took none.

## Cause

A log branches at its first takeover after the restore. A stranded one has had none, so later folders are keepers like any other, and complete it.

## Fix

The keepers that are left note how far the log went when every member had been heard. A folder that turns up with more makes a [fork](../forks.md), so the disk stays stopped until an operator chooses.
This page used to say that a folder which was only unmounted has the same bits. It hasn't: it comes back under another id, and still completes the log unasked.

## Tests

In `eras::forks`: `later_folders_bring_nothing_back_to_a_disk_that_a_restore_left_stranded` and `folders_that_are_back_after_older_ones_stood_in_are_taken_up_on_an_operators_word`.
The model's rule is `NoteStranding`. The judge of `--restores` no longer allows the case.
