# Bug 4245: a busy disk with hundreds of snapshots is never checked or surveyed

Status: fixed.

## How it showed

In an outside test at the limits of size and count, by a model. One disk of 100 GiB had 400 snapshots. `check --quick` took 11 s while its guest was idle, and hadn't ended after 110 s beside bursts of writes. After a power cut, health never returned to `ok`.

## Cause

The walk read every snapshot's pages one at a time, and the live inode's last. By then a checkpoint had freed those, and it began again. Once the pages outgrew the inode cache, no try was quicker than the first. The search for outrun objects did the same around two longer passes.

## Fix

An object lies under one page number, so the walk goes by page number: the live inode's page first, and then the snapshots', sixteen at a time. If a page has been freed, it takes a later checkpoint and goes on from that number. It reads only the roots and directories that are new, unless a snapshot has been deleted.

What it finds of each object is true of one committed checkpoint, which is no older than the walk. That is all that its callers rely on: they call something lost only if it is still named after it was seen to be missing. Nothing is freed by it.
A walk whose checkpoint was behind its log does begin again, since the writer may have freed what that one names.

The second look at what was missing now reads only those objects' pages. Beside a busy guest there is nearly always one, since the live inode's pages are replaced.

Only thought about: keeping each snapshot's findings across tries, so that the whole answer is of one checkpoint. That takes memory for every slot of every snapshot, or else starts again whenever a schedule deletes one.

## What failed

The first test passed on the old code. Its check began with the guest's first burst, when the live inode's pages were still the newest snapshot's, which nothing frees.
The second passed even with the new walk made to begin again at each checkpoint, since reading sixteen pages at a time fitted it between two bursts. The test now asserts that an idle walk outlasts two bursts. **That third form wasn't run on the old code.**

## Tests

`large_disks::a_busy_disk_with_hundreds_of_snapshots_is_checked_and_surveyed_about_as_soon_as_an_idle_one`.

That test wasn't run without the fix, and two earlier forms of it passed on the old code. The outside test's scripts were run again, once each, on a debug build: beside the guest, `check` of 400 snapshots took 4 s, and health was `ok` 8 s after a power cut with 150. Neither had ended before. They weren't timed with the guest idle.
