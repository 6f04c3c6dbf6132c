# Backups

## The problem

The only backups were whole exports, and copies of nodes' folders. Most of the known ways to lose data began with the second. A backup should cost about what has changed, even on a 16 TiB disk, and need nothing of its cluster.

## The format

Only the last was built. The others' figures are arithmetic.

| Option | One scattered 4 KiB write costs | Also |
|---|---|---|
| Chunks of 4 MiB, named by their hashes | 4 MiB, and a list of up to 128 MiB for each backup of 16 TiB | Clones would share chunks |
| A tree of hashes down to single blocks | 4 KiB, and a few tree nodes of several KiB | No chain to walk |
| A chain of increments | 4 KiB and a few bytes | A restore reads every ancestor's index |

On a 16 TiB disk, one changed block of random bytes sent 4,565 bytes, and 64 scattered ones sent 262,950: 1.11 and 1.003 times the change. Exactly the changed bytes were read.

A pack lists its own blocks and has its own checksum, bound to its path. If the index had the packs' hashes, a prune couldn't thin a pack without changing two files at once. Without thinning, one surviving block would keep 8 MiB.

## Finding the base

A disk's name, its id and its snapshots' positions can all come round again. So the base is a snapshot whose name has the increment's random id, and whose `content_id` is in the increment's record. If there is none, everything is sent.

## Resuming

The first plan was to finish the interrupted backup and name it. A nightly job would then have reported success for yesterday's data. So the old increment is finished, and a new one is put on top.
A restore records its progress in snapshots of its draft, since a file on the host could outlive the writes that it speaks of.

## Pruning without a lock

A lock in the store outlives a killed command, and breaking it takes a timer or an operator. `prune.rs` has the order of writes and listings that makes one needless.
The first plan had a marker that a running backup deleted at its end. On paper, a slow prune could miss the marker, then the manifest, and so on without end. So records stay, and only a tombstone ends them.

A test runs four operators who back up, prune, pause and die at random, on a store in memory, for 60 seeds. It is random, and not exhaustive.

## What went wrong

- Backups of one second were ordered by the depth of their chains. A full one then sorted before an earlier increment, so `--keep 1` could have deleted the newest. A test failed on a quick run, and manifests now have the time in milliseconds.
- The first comparison flattered us. At a load of 90 to 166, and with `qemu-img` writing in order, a restore took 7.6 s against 40, and a backup 1.9 against 6.7. With `-W`, at a load of 9, a restore took 3.8 s against 5.6.
- `object_store` brings about 55 crates, and adds features to tokio, futures, hyper, rustls and crc-fast. `s3s-fs` would have added more, so the tests run it as a program.
- Given no key, `object_store` asks a cloud's metadata address for one. So it is only ever built with a key.

## Beside guests

Nothing limited a backup's rate, and the first measurement showed it about doubling the main number. Its reads share the guests' threads and links, and its compression their cores.
These are single runs of `six-hosts-backups:tmpfs --scale 0.2`, in this order, on 32 cores with no other work. Commit 2703a0bc has the switches.

| Transfers | p99, ms | p99.9 | p99 before the freeze | Read p99 | MiB/s | Seconds that cores waited for their host |
|---|--:|--:|--:|--:|--:|--:|
| Unpaced, at the usual priority | 63.7 | 109 | 31.3 | 20.5 | 213 | 6 |
| None | 26.4 | 37.9 | 17.8 | 10.4 | 0 | 15 |
| **256 KiB at a time, resting twice as long** | 20.6 | 33.5 | 15.2 | 6.2 | 77 | 1 |
| 1 MiB at a time, resting as long | 25.3 | 37.9 | 16.6 | 9.2 | 154 | 1 |
| Unpaced again | 43.0 | 68.4 | 36.3 | 16.1 | 269 | 2 |

The run with none was the most disturbed, so its figures are too high and the true ratio isn't known. That is why the gentler pace was kept, though the other is twice as fast. On a heavily shared machine the pair was 76 and 79 ms.
Pacing and the lower priority weren't measured apart.

## Restoring by a rename

A restore used to clone its draft and flatten the clone, which wrote every block twice. It now renames the draft. That took it from 1.5 times `qemu-img`'s speed to 1.85 (1.89, 1.68 and 1.84 in three rounds), but the data path changed in between too, and the new runs were in memory.
On a drive at a load of 85, the rounds gave 1.2, 2.2 and 3.8. A restore waits for each pack's last write before it sends the next pack's first, which is the next thing to try.

## Not done

A backup has no labels.
The tests' S3 server is `s3s-fs`, over plain HTTP. MinIO of 2025-01-20 was tried once over TLS, with its authority in `SSL_CERT_FILE`, and a disk of 200 MiB. Full and incremental backups restored byte for byte, also after a prune and after a killed command.
Of two backups that raced for one name, one was refused. When the server was killed, the command gave up after ten tries in 2 s, and exited 3. That trial found [bug 2680](bugs/2680-s3-error-hides-its-cause.md). Amazon's S3 hasn't been tried.
