# The write path

**Problem.** A flush must be on three hosts before it is answered, and must not notice when one of them goes silent.

**Options.** These figures are from a throwaway prototype that came before this code: sockets and fdatasync, with no
reads, checksums or recovery, on 30 noisy two-core machines 2 ms apart. Each host sent 300 flushes a second of eight
skewed 4 KiB blocks. Waits are in ms, as the range over three runs.

| Path | p50 | p99.9 | CPU µs a block | p99.9, one host frozen for 5 s |
|---|---|---|---|---|
| Straight to each object's 3 holders | 30–38 | 87–183 | 127–135 | 5,787 (one run) |
| A log on 3 fixed keepers, then write-back | 4.4–5.1 | 32–106 | 99–102 | 5,630 (one run) |
| A log on any 3 of 5 keepers, then write-back | 4.5–5.5 | 21–86 | 103–107 | 22–27 |

**Choice.** The third: only it takes failure detection off the guest's path. The price is that each byte is stored
six times, and that the gateway holds dirty data.

**How it is built, and why.** These were reasoned, not measured against alternatives.

- The write path never touches the inode. A record is appended and put in the dirty map. Slots, births and versions are
  worked out later by a pure *fold* of the committed records. So there is no allocation to wait for and no inode update
  to race on, and a successor that repeats a half-done write-back produces the very same objects.
- Write-back reads the log's tail, not the dirty map. The starting design kept several versions of a block in the map, with
  rules for when one may replace another. With the tail as the source the map needs only the newest, and has no rules.
  The cost is that an overwritten block stays in memory until the checkpoint. The writer has to keep it anyway, to copy
  the tail to a new keeper.
- Lateness is judged for the node, not for each disk, so only the first appends to meet a dead keeper wait for it.
- A read of a block whose write is under way waits for that write. Showing the older block would let a write whose client
  has gone land after a read had shown it absent.
- A gateway that loses its turn rebuilds everything from the keepers, and re-appends what didn't survive. Records carry
  the attachment's serial number, so that none is applied twice.

**Mistakes.** The first real cluster said `ok` and couldn't list its disks. A keeper shows a node its own lease as free,
so that it can fence through it; a node that owned a catalog shard therefore took the shard for ownerless, and asked
others to take it, for ever. Looking for an owner and probing for a takeover are now different questions.
