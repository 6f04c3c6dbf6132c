# Bug 3300: a full file system that copies on writing halts its node, at every start

Status: fixed.

## How it showed

Five nodes each had a btrfs of 400 MB, and one guest filled them. Three halted with `the keeper's files can't be trusted: the drive is full`, and then failed each start. Other disks couldn't be read, and none could be deleted.
On a btrfs that was 55% full, overwriting 500 MiB at random took 88% more room than the data had.

## Cause

Every reserve was space inside a file, on the assumption that overwriting needs no room. btrfs writes elsewhere, and frees an extent only when all of it has been overwritten. The store left a margin of free space, but didn't count overwrites against it, and the keeper took a refused write for a failed one.

## Fix

- A folder on btrfs is marked `NOCOW`, so that its new files are overwritten in place. Those overwrites then took 16% more, with the keepers' grown files counted in.
- That doesn't help after a snapshot, in older files, or on ZFS. So on any file system but ext4, XFS, tmpfs and FUSE, nothing may grow into the last 2% (32 MiB to 4 GiB). Once overwrites have taken half of that, the folder is **exhausted**: keepers admit only what their reserve is for, and stores only what frees room.
- A frame or manifest that is refused all the same is written again until it is taken, as the store's log and the epoch already were. The keeper admits nothing meanwhile.

The first idea was a file of ballast, to be deleted when a write is refused. It was never built: a snapshot keeps the ballast too, and snapshots are the case that `NOCOW` leaves.

With a snapshot of each node's btrfs after every 16 MiB of overwrites, writes were refused with 23 to 31 MiB free. A node restarted, another disk was read, and one was deleted.
With another program taking the last byte, all five keepers waited, an open disk was read, and all went on once there was room. [Bug 3301](3301-no-start-with-no-room-to-overwrite.md) is what that leaves. ZFS wasn't tried.

## Tests

`btrfs::drives_that_overwrites_have_filled_…` has real nodes on btrfs, with snapshots. `full_keepers::reads_starts_and_deletes_go_on_where_overwriting_takes_the_last_room`, and two tests in `wal::space`, have simulated drives that refuse overwrites.
