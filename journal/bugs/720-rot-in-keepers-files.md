# Bug 720: rot in running keepers' files adds up under `ok`, and can lose every disk

Status: fixed.

## How it showed

A tester zeroed the first sector of the `wal-*` files of three running nodes in turn. After each, a round of scrubbing ended, `check --repair` passed and health was `ok`. After a restart every log needed `accept-loss`.
With the whole files zeroed on five nodes in turn, all disks were gone.

## Cause

The scrubber reads only objects. A quiet keeper's files, which alone have idle disks' checkpoints and the catalog, were read back only at a start, and a start that misses one frame must doubt every log.
The two copies of the manifest, and `member-a` and `member-b`, were likewise left alone until they changed.

## Fix

Every ten minutes, or twice in a `--scrub-period` that is shorter, a node rereads them (`node/upkeep.rs`).

- **Segments** (`wal/rereading.rs`). Only frames that were durable before the read are judged, and only if the segment still has the same salt afterwards. A bad read is repeated beside the witness, and one that can't be believed concludes nothing.
  The index still knows what a damaged segment should say, so the cleaner writes what is live in it afresh. A spare on a bad sector is replaced.
- **Bodies** aren't in memory, so a damaged one is first fetched from another keeper of its log (`log/keeper/mending.rs`). It must be the same record or mark, and pass the entry's checksums.
- **The manifest** is saved again. So are the identity and the witness, if they don't read well.

Health isn't `ok` from a finding until a reread is clean.

The tester suggested halting, or taking the start's path for damage. Either gives up the node's seats, so three nodes that found rot together would stop logs that were being served. Here nothing is given up, by the keeper that asks or the one that answers.

## Cost

The files are read every ten minutes, a segment of up to 32 MiB in memory at a time. Protocol: one more call, `ReadBody`.

`kelpie check` still reads only objects, so rot in these files can be ten minutes old under `ok`, or older while scrubbing is paused. A body that no other keeper has, or for which there is no room, stays damaged and reported until its log moves on or the node is restarted.
The cleaner or a takeover can still meet a damaged body before a reread does, and then halts the node or gives up the seat, as before.

## Tests

`rotting_folders.rs` in the simulator has rot in one keeper after another, in four at once, in three that can't reach the others, and in the small files.
`rereading.rs` in `wal` has random rot and bad sectors, reads that go wrong for a while, and rereads beside writing, cleaning and recycling, also on a slow drive.
The tester's script, with real processes, no longer shows the fault.
