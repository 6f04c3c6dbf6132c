# Pruning only on proof

## The problem

An outside test destroyed good backups with `prune` in six ways: bugs [1741](bugs/1741-prune-trusts-a-listing.md), 1744 to 1747, and [1781](bugs/1781-backup-built-on-an-emptied-pack.md).
[The argument that it needs no lock](backups.md) assumed true listings, whole files, right clocks and unique names. In each table, only the last option was built.

## Knowing that nothing needs an increment

| Option | Against it |
|---|---|
| Compare the listings with each other | A stale one lacks the newest backup in all of them |
| One file that lists every backup | It needs a conditional update, which the library lacks for directories, and every backup contends for it |
| Each child writes its id under its parent's next free number | One more file of 65 bytes. Children that 0.2.0 made have none |

So listings still add to what is found, and that of the records must end with a known file.

## Knowing which is newer

| Option | Against it |
|---|---|
| Cluster, disk id and depth in the chain | A full backup starts again at 1 |
| Cluster, disk id and position in the log | Positions repeat after a restore, and the undone history's backups would go |
| The same within one branch | Each power cut begins a branch, and would leave its last backups for ever |
| That, the chain, and which earlier snapshots the disk still had | The order is partial, so a backup goes when enough follow it |

## Knowing that the kept ones are whole

| Option | Reads, for 100 GB with 1 GB of change a day and `--keep 14` |
|---|---|
| Lengths only | Nothing, but a rotten full backup replaces the last good one |
| Verify all that are kept | 113 GB a night |
| Read only the packs that the backup to be deleted doesn't need | 14 GB. A shared pack spoils both or neither |

These figures are arithmetic. Thinning changes a pack's length, so `lengths` is only a memo: a pack at any other length is read.

## The format

All of it is new files and JSON fields that a restore can do without, so the version stays 1. We made nine nightly backups and transfers of one disk, going between 0.2.0's command and the new one, before and after upgrading the nodes.
Every backup sent only its change, and every listed one restored each night.

## The seeded test

`tests/swarm.rs` runs the shipping `create` and `prune` on disks in memory, with three operators. Requests fail, land late and outlive their commands, listings lie, and the store fills. Files are damaged, and disks are renamed and go back in time.
CI runs 90 seeds. Restores' drafts and mirrors aren't in it, since they need a cluster.

Of the first 2,400 or so seeds, one failed. A listing had hidden an index from a prune, and a late manifest then looked like a damaged backup, which stopped later prunes. The index is now deleted by name, and 8,000 seeds pass.

| Rule left out | First seed that fails, of 90 |
|---|--:|
| Asking for children | 1 |
| Telling histories apart | 3 |
| Reading the kept backups | 11 |
| Removing by id | 13 |
| Comparing lengths | none |
| Putting manifests back | none |

A directed test fails for each of the six.

## Leads that we left

- A salvage at the second site might give a copy other contents. A log keeps a prefix of its records, so we couldn't see how a snapshot would outlive the writes before it. It wasn't tried.
- A new S3 endpoint leaves the old one's snapshot. Kelpie can't tell that from a second store, so the manual says to delete it.
