# Bug 4283: after a power cut, disks open, and then fail their writes while the voters wait

Status: fixed.

This was a regression in 0.4.0, from the fix of [bug 1728](1728-later-folder-is-taken-up.md).

## How it showed

In an outside test of membership, by a model, in 7 runs of 7. After a power cut a disk opened, took 53 MiB, and then failed every write after 25 s. It took one voter away among ten hosts, two away among seven after `cluster resume`, or one voter whose anchor couldn't be written.

## Cause

A rebooted holder took no write-back until an epoch listed its incarnation. But a takeover needs no epoch, so disks were served with nowhere to write back to, until their gateway's memory was full.

## Fix

What keeps a restored block safe is that the writer was confirmed by its keepers after the holder's start, since restored keepers confirm nobody from before. The epoch was only a way to know that order, and there is now a second:

1. A writer that is told to try again asks the holder for its incarnation (`AskIfUnlisted`).
2. It has its keepers confirm it.
3. It sends its changes with that incarnation (`MergeInto`), and the holder takes them if it is still its own.

Older releases reject the first call unread and at once, and so are never sent the second. **Until three hosts run this release, the bug remains.**

| Option | |
|---|---|
| The holder asks the keepers whether the log may have gone back, as for [bug 4000](4000-old-survivor-writes-back.md) | Only thought through, and unsafe. After a restore and a new takeover they say no, and a writer that ran on would get in behind the new one. |
| Trust a writer whose takeover began after the holder's start | Only thought through. Nothing orders two hosts' clocks, and a holder that booted after the takeover would never take its changes. A confirmation can be had again at any time. |
| Open no disk until three holders are listed | Not needed. It would stop the disks that `cluster resume` promises to serve. |

The rules for freeing ([3522](3522-survivor-s-checkpoint-frees-restored-blocks.md), [3890](3890-old-survivor-costs-restored-blocks.md)) and for writers of 0.3.0 are unchanged. An unlisted holder still drops orders to free, and leaves that garbage to its audits.

**Cost.** None while holders are listed. Until then each checkpoint has its first messages refused, and makes one more call to each holder and one confirmation. That wasn't measured.

## Tests

The model `late_writers` holds with the new calls, and has a counterexample without `NamePresentIncarnation` or `ConfirmAfterAsking`. `resuming::a_disk_that_opens_while_the_voters_wait_takes_more_writes_than_its_gateway_has_memory` timed out before the fix.

The outside test's script now writes 100 MiB with no error in each of its three cases, on real nodes.
