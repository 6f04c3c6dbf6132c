# One disk's backups among many, and backups of snapshots

## The problem

Pruning one of 1,403 backups opened 8,453 files. At 40,000 disks and 14 nights that is three million requests, and a schedule would pay it for every disk every night.
And `backup create` took no snapshot, so a VM's disks couldn't be backed up as of one instant. The two are one problem: a snapshot that the operator has named carries no increment's id, so its copy has to be found by its disk.

In each table only the last option was built. The others were thought through.

## The layout

| Option | Against it |
|---|---|
| A whole store for each disk, and one table of names | A name is claimed in two steps, which [the argument without locks](pruning-on-proof.md) doesn't cover. Every chain would begin again, in a format that 0.3.0 can't read |
| Entries under the disk's name alone | A renamed disk loses its base, and its schedule its old backups |
| Entries under its id alone | `list` and `prune` have no cluster to ask for a name's id |
| **Format 1, and an empty entry under each** | Two more writes for each backup |

That is enough because a prune already took no listing's word: it asks for a dead increment's manifest and children by name. So its proof holds whichever increments it starts from. Pruning one of 100 disks' backups now opens 19 files and folders.

The exception is release 0.2.0, which noted no children. So:

- A new record has an empty `snapshot_id`. No earlier release then builds on it, and all its children are noted. The price is one full backup whenever an old command follows a new one. We went 0.3.0, 0.3.0, new, new, 0.3.0, new on one disk: only the fifth sent everything, and both commands restored all four that we kept.
- A pruned record of an earlier release is *undecided* in a survey of one disk. A command then surveys the whole store. A schedule leaves its space, since 40,000 whole surveys would never end.

A damaged record also needs the whole store, since only the manifests then tell whose it is.

## The base of a snapshot's backup

A diff works in either direction, so the first thought was to build on any snapshot that has a copy. But `--keep` takes a child for later than its parent. A backup of last year's snapshot, built on yesterday's, would then have deleted yesterday's. So a base is never later than its snapshot.

We also thought of leaving a snapshot of our own, so that the operator could delete theirs at once. A snapshot can't be duplicated, so that takes a second increment each time, of the disk as it is now. It wasn't built.

An interrupted backup of an operator's snapshot is given up only once that snapshot has been deleted, or backed up again. Otherwise two schedules for one disk would fail each other's backups.

## Found on the way

- A child that had been pruned and freed counted as an unfinished backup for as long as its dead parent stayed. We saw that by reading.
- The backup of a disk that was deleted with `--keep-snapshots` would have had the label `kelpie/deleted`, which no restore can set.
- `scripts/backup-times` emptied its store between rounds, which `create` has refused since 0.3.0.

## Checks

`tests/snapshots.rs` has three operators back up snapshots in any order, rename disks, delete snapshots, and prune by name or by disk, with and without the key. Requests fail and land late, listings lie, and commands are killed. CI runs 60 seeds.
