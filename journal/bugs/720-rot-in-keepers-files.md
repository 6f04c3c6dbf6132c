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

They were first run without the fix after it had been committed, with the node's rereading switched off and `Wal::reread` made to answer `Sound`. All four in the simulator failed, and so did the one with random rot.
The other two in `wal` passed, as they should: they check only that nothing else is taken for rot.
The tester's script, with real processes, no longer shows the fault.

## Attack

A tester ran real processes with `--scrub-period 10s`, and damaged the files about 55 times: zeroed, overwritten with junk, or cut short, on one or two nodes at once. That was beside checked writes, kills in mid-mend, pauses, partitions and takeovers, and on keepers that had fallen behind.
No block was lost or read wrong, and health always came back to `ok`. Rot on full drives was mended, as were two bad sectors on each of three nodes in turn. With no damage, 3.5 GiB of bursts and ten kills on ext4 raised no false alarm. Power cuts in mid-mend weren't tried.

Two kinds of damage still added up under `ok`, each in two runs of two. They have since been fixed, as bugs [725](725-reread-that-fails.md) and [726](726-segments-cut-short.md), though bad pages are as slow to prove. As they were found:

- **More than 64 bad pages in a segment.** The reread ends in an error, which is logged but doesn't count as a finding. With 100 adjacent pages bad on three nodes, health stayed `ok` for the 150 s that it was watched, and `check --repair` passed. At a restart the three nodes exited, and every disk was unavailable.
  Fewer pages are slow, since each takes over a second to prove, at every reread: with 30, health stayed `ok` for 45 s, and they weren't mended after 90 s.
- **A segment that is cut short.** A reread doesn't look at a file's length, but a start does. With the spares of three nodes cut in turn, nothing was logged, and after a restart every log needed `accept-loss`. Under load, a node that had mended cut files still found short ones at its next start.
