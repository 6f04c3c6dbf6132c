# A fresh reading of the data path

A review, by somebody who had written none of it, of `gateway`, `holder`, `store`, `drives`, `catalog`, `wal`, `inode` and most of `node`, as they were at 9bc4f76.
It looked for what each rule assumes. It found bugs [325](bugs/325-promoted-write-on-a-draining-node.md) to [330](bugs/330-salvage-trusts-bad-reads.md), and no way to lose a saved write or read a wrong one within two losses.
Two of the six came from one assumption: that a copy is among the first nodes that are up. A draining node never is.

## Read, and found sound

These were only read. No new test was run for them.

- **Withheld writes** against trims that pass them, a second abandonment, renumbered serials, flushes, snapshots, migrations, flattening and a takeover by another node. A partial block is built again if the write under it was given up.
- **A rollback that no checkpoint covers**: several in one tail, to a snapshot in the tail, with that snapshot then deleted, with space freed early, and with the clean cache.
- **Freeing early** on full drives. Every inode that a later rollback can reach is pinned, and slots with staged writes are spared.
- **Flattening** against guests' writes, rollbacks and snapshots. A flattened inode names no page of its parent's, and the hold is lifted only after a checkpoint.
- **Making a clone** against a lapsed reservation, a late hold and the parent's deletion.
- **Staged writes** that a later one replaces, their births across an abandonment, and the horizon.
- **Dropping a copy**: surplus ones, those with unreadable maps, and the mover's sources, against growth, promotion, stalls and a drive's removal.
- **A stop** against writes that are under way. None is answered from memory once the last have been saved.

## Real errors under the keeper's log

Three nodes shared one XFS on a loop device, so that all met the fault at once, under a client that made small and staged writes with FUA. There were three rounds of each fault with each I/O engine.

| Fault | The nodes | Afterwards |
|---|---|---|
| EIO: the file system was shut down without flushing its log, and mounted again | all halted, with the error | `ok`, `check` passed, and every answered write was there |
| ENOSPC in space that the log had reserved: its files were copied by reflink, and the rest was filled | two or all three halted, with "the drive is full"; the one that was tried could start while it was still full | the same, once there was room |

So a file system that copies on write, and that something else fills, ends the node instead of only refusing writes. S11 allows that. This was done by hand, and is not among the tests.

## Not read

`membership`, `epoch`, `peers`, the front ends, the log's keeper, the store's own log, and the stakes of a removal.
