# Bug 4123: a backup with no key is let through after an encrypted one

Status: fixed.

## How it showed

In [an outside test](../outside-drivers.md), a disk had a plain backup. A snapshot of it was then backed up with a key, and deleted. The next `backup create` had no key, and sent the disk's changes in the clear with no note. The manual says that it is refused. No release had it.

## Cause

The key that was asked for was that of the newest snapshot that was still on the disk and had a copy. Here that was the plain backup's own.

## Fix

A manifest names the increments that it follows. If one with another key follows that copy, its key is the one that is asked for. So a replaced key isn't taken up again either.

## Cost

While a disk has backups with another key than its base's, each new one reads their manifests. One that is damaged counts for nothing, or it would make every backup a full one.

## Tests

`a_key_is_not_forgotten_with_the_snapshot_that_it_was_used_for`.
