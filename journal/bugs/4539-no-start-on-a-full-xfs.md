# Bug 4539: a node can't start while its data directory is on a full XFS

Status: open.

Harm: stop.

Known issue: **Full drives.** If another program fills the XFS that has a node's data directory, the node can't start again. If that is so on every host, no disk can be read or deleted. Free some space there, and give `--data` a file system of its own. No test repeats it.

## How it showed

In an outside test of repair, by a model, in 3 runs of 3, with 16 KiB left. The node exited with "can't open the keeper's files: the drive is full" (S18, O1). An ext4 that was as full passed, and so did a full XFS that was only a `drive`. The manual recommends XFS, and [bug 3301](3301-no-start-with-no-room-to-overwrite.md) is about ZFS and btrfs.

## Cause

By reading, `ManifestFiles::open` (`wal/src/manifest.rs`) reserves its file's space at every start. A plain test confirmed that a full XFS refuses `fallocate` of a range that is allocated already. `wal/src/janitor.rs`, `store/src/log/room.rs` and `membership/src/anchor/files.rs` may have the same mistake.

## Fix to try

No fix has been tried. Skip `reserve` if the file has its size already, or ignore `Full` there.
