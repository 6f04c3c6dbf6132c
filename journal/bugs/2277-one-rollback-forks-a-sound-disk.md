# Bug 2277: one rollback forks a sound disk, and following `status` then loses saved writes

Status: fixed.

## How it showed

In an outside test of [bug 1728](1728-later-folder-is-taken-up.md)'s fix, which caused it. Two hosts of five were off while guests overwrote parts of objects. The power failed, and a third host came back on a backup.
`status` called the two sound hosts a second history, and said to empty any host "from after the backup that was restored". That lost 192 of 192 saved blocks on each of four disks.

## Cause

The takeover found a checkpoint on two keepers, and asked the judge of losses for its data. That asks each node alone. A block that hadn't been overwritten was lacking on the home, which was behind, and on the stand-in, which had only a patch. A read joins the two.

## Fix

The log is forked only if every member answers, and all their copies and patches together fall short of the version. Three hosts stored each write, so two losses can't do that.
`status` now says to empty a host only if the whole cluster was meant to go back, and otherwise to erase nothing.

By reasoning, an object that a writer on full drives has freed ahead of its checkpoint can still fork such a log. Naming both sides in `accept-loss --keep` loses nothing then.

## Tests

`left_out::one_rollback_forks_no_disk_whose_data_is_in_patches`, which wasn't run without the fix.
The outside test no longer shows the bug.
