# The local store's layout

**The problem.** A host has 5 million objects and 5 billion blocks, 100 bytes of memory for each object, and
10 s to restart. Write-back brings batches of scattered 4 KiB blocks, and an I/O costs more CPU than a block does.

## What was built

- **Data** goes to pages of one sparse file (a new one every 4 TiB), never over anything live.
- **A log, kept twice,** has one state record for each copy, then deltas. A batch costs two fsyncs: data, then the
  first mirror. The second is synced every 64 pages, or when idle. Small maps live in the state record; large ones
  are written twice to data pages, when their deltas outgrow 32 KiB each or 6 MiB in all.
- **No checkpoint file.** A pass restates every copy at the log's end, in id order and a few in each batch.
- **No allocation bitmap:** it alone would be 125 bytes an object. Holes are forgotten and their addresses never
  used again, so the file system is the real allocator. Memory holds only *spare* pages, freed but not yet punched.
  Writes take the longest spare runs, and fresh pages while the spare ones are fewer than the live ones.

Only thought about: a cleaner that moves live blocks (needs a reverse map, and more writes), a page for every
map (40 GB for 5 million one-block objects, with mirrors), and an embedded B-tree.

## Figures

From `crates/store/examples/measure`, on a 32-core VM that other builds kept at a load of 16 to 29, so the times
are noisy. CPU is user + system on all threads, and includes making up the blocks. Mostly single runs.

**5 million one-block objects,** made in random order. They were on tmpfs, since the disk was shared, so a restart
doesn't include waiting for a drive to read the log's two mirrors (130 to 220 MB each).

| | |
|---|---|
| Peak resident memory: filling, with a full cache / opening | 91 / 80 bytes an object |
| Opening after an exit with no shutdown | 6.9 and 7.5 s |
| The same, after a pass | 6.2 s |
| The same, with a delta for every copy as well | 9.2 and 10.8 s |

The last is a miss, with 10 million records. A pass now starts when a third more than the live records has built up,
plus 16 MiB, so such a log is no longer left lying; but a crash late in a pass can still find a longer one.
Applying records in log order took 15.5 s for the 5 million, mostly in cache misses; sorting them in batches first
took 6.7 s. Saving one of two look-ups for each delta gained nothing. Overlapping the misses within a leaf, with
larger batches, took the long log from 11.9 to 9.2 s.

**Each block merged or read,** four merges at a time, Zipf 0.99, on ext4 with io_uring unless stated:

| | CPU, µs | Writes | Reads | Fsyncs |
|---|---|---|---|---|
| 4 MiB merges (1.26 GB/s) | 1.1 + 0.4 | 0.004 | 0 | 0.0005 |
| 1 MiB reads of those (1.8 GB/s) | 0.5 + 0.2 | 0 | 0.004 | 0 |
| Batches of 500 over 2 GiB, first 6 GB | 2.8 + 0.9 | 0.037 | 0 | 0.0014 |
| The same, once fragmented (after 18 GB) | 2.9 + 0.9 | 0.16 | 0 | 0.0014 |
| Batches of 32, fragmented, on tmpfs | 4.7 + 3.5 | 0.20 | 0 | 0.017 |
| Batches of 500 over 8 GiB: maps twice the cache | 18 + 5.5 | 0.011 (not yet fragmented) | 0.66 | 0.0015 |
| 1 MiB reads after all those overwrites of 2 GiB | 3.1 + 5.1 | 0 | 0.93 | 0 |

I had guessed that taking the longest runs would keep writes long. It gave 0.22 writes a block and was still rising:
a few cold blocks survive in every batch, and cut it up. Ordering a batch by the age of the blocks it replaces gave 0.16.
A cache miss cost 25 µs a block with postcard decoding the maps, and 15 to 21 with a loop written for it.

## What is weak

- Under steady random overwrites the store takes twice its live size, if the drive has room. Giving that back starts
  4 s after the last write, but needs a punch for every scrap: about 60 MB/s on ext4, and under 10 s for 2 GiB on tmpfs.
- The cache holds the maps of about 4 GiB of data. Beyond that, a miss costs two reads and decoding a whole map.
- Randomly overwritten data is no longer sequential, and nothing puts it back in order.
- Most polls of the writer are short, but on this busy machine some took over 1 ms: 1 to 103 in each 1.5 million
  overwrites, and 1,796 while making 5 million objects, the longest 14 ms. How much was preemption wasn't measured.
  Opening a large store sorts for longer, and work on one map is not split up, however many snapshots it has.
- If both mirrors lose the same log page, the store goes back to the commit before it. If both lose a map, that copy is
  forgotten. Either way the pages that only the lost metadata named stay taken until the folder is emptied.
  Getting them back (only thought about) means reading every other map to see what is still named, and telling the rest from holes.
- Each copy used to carry the position of its last Retain, in its row, its records and its partition's digest. Nothing acted on it,
  so it went, with the record that logged it. A row is 40 bytes; the memory figures above are from when it was 48.
