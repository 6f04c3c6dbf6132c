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

## Not done

[The speeds](../docs/backups.md#speed) are from a shared machine. Most of a restore's time goes on flattening, which a rename of disks would remove. What backing up every disk of a host costs its guests hasn't been measured, and nothing limits a backup's rate.
S3 has been tested only against `s3s-fs`, over plain HTTP.
