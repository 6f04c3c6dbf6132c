# Bug 329: on a file system that can't punch holes, deleted data takes space for ever

Status: fixed.

## How it showed

On real processes, with the kernel made to refuse hole punching as NFS before 4.2 does. After three disks of 32 MiB had been filled and deleted and a fourth filled, a store's file had 130 MiB. Such a drive fills, and no delete makes room.

## Cause

The file was given zeros instead of a hole, and the punch reported success. The store forgets a hole, and never writes there again.

## Fix

The punch fails, and the pages stay spare, as they already did when a full file system refused one. The store's log gives its space back a file at a time.

## Cost

On such a file system a store never shrinks, so the keeper beside it has only the room that the store never took. The store keeps trying to punch, which costs a few failed calls for each batch.
Its list of spare pages can't be thinned out either, so one that outgrows its memory holds removals up until writes have used some. No real file system of this kind was tried.

## Tests

`a_file_system_without_holes_has_its_freed_space_used_again` fails without the fix. With it the file has 34 MiB.

## Attack

A review read the callers of `punch`, and ran the test. It found nothing.
