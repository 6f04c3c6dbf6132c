# Bug 1960: a backup succeeds on top of a pack whose bytes have rotted

Status: fixed.

## How it showed

It is what is left of [bug 1781](1781-backup-built-on-an-emptied-pack.md).

## Cause

`create` compared lengths, and didn't read its ancestors.

## Fix

`create` reads every pack that the new backup could need. One of the newest backup's that is bad is sent again from its snapshot. If an older one is bad or unreadable, everything is sent. Bytes can of course still rot after the command.

The cost is large: each backup reads the disk's stored data back from the store, which is up to 4 PB a night for 40,000 disks of 100 GB. It sends no more, and reads no more of the cluster. `--trust-store` gives the old check of lengths, for a store that scrubs itself.
Reading a part each night was only thought about. It would leave some successes that don't restore.

## Tests

`a_backup_is_not_built_on_a_rotten_pack` was the expected failure. It now also has the rot in an older ancestor.
