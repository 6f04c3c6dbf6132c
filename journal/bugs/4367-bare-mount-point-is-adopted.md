# Bug 4367: a schedule with no disks, or a new disk's first backup, makes a bare mount point pass for the store

Status: fixed.

## How it showed

An outside test of backups, by a model, gave two schedules one directory, of which one had no disks, and unmounted it. The runner made full backups under the mount point, deleted the snapshots that the real chain built on, and showed no failure. It read that `backup create` of a new disk did the same to the rest of a nightly loop.

## Cause

Unknown was taken for absent. Whoever had no history of its own at a URL marked the place as a store, and everybody else then trusted the mark.

## Fix

A schedule begins a store only for a run, and only if no schedule with that URL, however it is spelt, has a snapshot.

`create` can't ask about every other disk, so it is the later commands that notice. A store has an empty file for each disk of which `create` has taken a snapshot for it. If a disk has such a snapshot, and the store has neither that file, nor that snapshot's record, nor any other of the disk, it isn't the same store. The records alone don't show that, since a prune may have deleted them all. A store that an earlier release began has no such files, and is trusted as before. What matters is that a bare mount point is begun by this one.

| Only thought about | Against it |
|---|---|
| The store's id within the increment's, which the snapshot's name has | That has 64 bits, and needs them all |
| The store's id in the snapshot's name, or in a label | Earlier releases wouldn't know the name, and format 11 has no labels |
| Comparing the times of the mark and the snapshot | They are by two clocks |

The first try didn't look for that snapshot's record. An existing test, which gives a new disk a snapshot with an old one's name, was then refused.

An outside test of that fix, by a model, showed that `create NAME@SNAP` of any disk still began a store there, and schedules followed. It now asks the schedules first, if its token may.

It also showed a needless refusal, if only 0.4.0 had backed a disk up to a new store and all of that was pruned. So a prune now writes the disk's file too. If 0.4.0 also did the prune, the refusal is left, with its way out.

A `create` by hand of a disk that has no `backup-...` snapshot still lets schedules go on in an empty store. That is the manual's way to say that it was emptied on purpose.

## Cost

One more empty write for each `create`, and an empty file for each disk, which no prune deletes. The tests that count a store's files now leave those out, as they do its other marks.
After a store is emptied on purpose, each disk's `backup-...` snapshot must be deleted, as the manual says. Deleting the first disk's used to let the others through.

## Tests

`no_schedule_begins_a_store_in_the_place_of_anothers` and `a_store_that_another_disk_has_begun_does_not_pass_for_this_disks`.

The fix's first tests were seen to fail without it.
