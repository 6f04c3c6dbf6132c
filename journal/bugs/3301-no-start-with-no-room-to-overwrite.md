# Bug 3301: a node can't start while another program has filled a file system that copies on writing

Status: open.

Harm: stop.

Known issue: **Full drives.** If another program takes the last free byte of a ZFS, or of a btrfs with snapshots, the node on it can't start, and a running one stores nothing, not even a delete. Free some space there. To avoid it, give `--data` a file system of its own.

## How it showed

While [bug 3300](3300-a-full-btrfs-halts-nodes.md) was fixed. A start has to save the epoch and the keeper's manifest, and a delete has to commit a record. Such a file system has no way to set room aside for those that another program can't take.

## Tests

`wal::space::the_files_open_although_there_is_no_room_to_overwrite` is expected to fail.
