# Bug 4375: a restored disk is backed up unencrypted, though its name's last backup is encrypted

Status: fixed.

## How it showed

An outside reading, by a model, suspected it, and the test below showed it. A forgotten `--key-file` is refused for a disk whose backups are encrypted, and wasn't once that disk had been restored.

## Cause

The check went by the disk's id, and a restore gives a new one.

## Fix

If no key is given and the store has nothing of the disk's id, the last backup of its name decides. A name is no identity, so it can only refuse, and `--full` overrides it as before. Another key isn't refused for a name, since the next customer to have it may have a key of its own.

A disk that is restored under a new name is still a new disk to the store.

## Cost

One more listing for a disk's first plain backup.

## Tests

`a_restored_disk_is_not_sent_in_the_clear_unasked`.

The fix's first tests were seen to fail without it.
