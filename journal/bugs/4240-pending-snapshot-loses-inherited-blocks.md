# Bug 4240: a group's snapshot of a clone loses the blocks that it inherited

Status: fixed.

## How it showed

An outside test of backups, by a model, read the rule and then aimed a script at it. A clone of a deleted snapshot is in a group. While its snapshot is pending, its guest overwrites an inherited block, and a checkpoint is made.
The command succeeds, and within about 20 s that block is freed on all three holders. Reading the snapshot then fails, and `check` reports it lost. With no fault, 2 to 8 of 240 snapshots were harmed in each of three runs. No wrong bytes were seen.

## Cause

A deleted snapshot's blocks are freed once no clone's `readable_inodes` name them. That was the live inode and the *visible* snapshots, which were all the undeleted ones until groups added a third state.
The proof rests on every future inode coming from one in that list, and a pending snapshot comes to be readable without ever having been in it.

The simulator's groups had no clones, and its families had no groups.

## Fix

`readable_inodes` has every snapshot that isn't deleted. Each user of a disk's snapshots was then checked for which list it needs:

| User | Needs | Before |
|---|---|---|
| Freeing what no clone reads | readable | lacked pending ones, and lost data |
| Bills, of own blocks and of orphans | readable | lacked them, so a bill was briefly short |
| The pins on inherited objects, in `check` and the survey; a takeover's judgement of a lone checkpoint | readable | lacked them, so a loss could be overlooked |
| The census of a disk's own objects; whether damage is needed; `needs_parent` | all, deleted ones too | right |
| Names, counts, holds and refusals | visible | right: a delete or a rollback waits for the group |

## Cost

None. The pass is made by the first holder of the deleted snapshot's root, so **a cluster is safe only once no storage node runs 0.4.0.**

## Tests

`families::a_groups_pending_snapshot_keeps_what_its_disk_inherited`. With the rule `IgnorePendingSnapshots` broken it fails, and so do seeds of [`--families`](../families.md).
Its first form had one seed, and stopped catching that as soon as other changes shifted the schedule. It now tries eight, with each node as the group's slow maker.
