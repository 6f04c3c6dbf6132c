# Bug 2606: after a restore, one stranded log leaves other disks' blocks short of copies

Status: fixed.

## How it showed

In a sweep of the simulator's `--restores` seeds: 200,085, at fcc7c894 and at d4c73244. A snapshot's block could be read after a restore from backups made host by host, and not after two strays had been wiped.
With every merge, fill, retain and removal of that object logged, its three copies went like this:

| Seconds | n2 | n4 | n7 |
|--:|---|---|---|
| 167, 175 | backed up with the block | backed up with it | |
| 175 | The snapshot is deleted, and all three free the block | | |
| 183 | | | backed up without it |
| 193 | The restore brings the snapshot back: has it | has it | lacks it, but covers as much as the others |
| 389 to 429 | starts on a drill's folder, and is wiped | starts on a drill's drive, and is wiped | fills both |

No good copy was dropped. But nothing gave n7 the block in the 196 s before the strays came.

## Cause

Recovery compares coverage, so it can't see that a copy has replaced or freed a block. Only the survey mends that, and it didn't begin while health was `unavailable`. Another disk's log was stranded, as is common after such a restore, and that lasts until an operator accepts the loss.

## Fix

If every node that is up answers and agreement goes on, the survey leaves out the logs that are stranded, stopped or kept by nobody, and goes through the other disks. It can't end until those logs serve. `status` now also names the other disks' losses meanwhile.

| Option | |
|---|---|
| Excuse the block in the judge | The restore and two wiped hosts are more than two losses, and the block wasn't saved since, so no promise covers it. But a block with one good copy would stay so for days. The judge is unchanged. |
| Rely on `check --repair`, which the runbook has after a restore | It can't list the disks while a shard is stranded. |
| Have each audit look for named blocks that its copy lacks | Not built. It needs no catalog, but an audit has no proof for a disk whose search for clones waits, and would take what clones have given up for a loss. |
| **Survey what serves** | Built. |

The disks that a stranded shard names still wait for it, and so does all mending while a node is silent or `down`.

## Cost

During such an outage the surveyor lists the disks every 2 s, as it does while any disk is unfinished. After `accept-loss` all disks are surveyed again. Neither was measured.

## Tests

In `replaced_blocks`, `a_stranded_disk_keeps_no_other_from_getting_its_blocks_back_to_three_copies` and `a_stranded_shard_keeps_no_disk_of_another_from_getting_its_blocks_back_to_three_copies` lose a block with one more host without the fix.

An outside reading found them more exact than the seed, but narrower: they read one block after one loss, and pass over a seed whose snapshot doesn't open. On real processes, in a cluster of eight, a killed host cost a snapshot and its clone five blocks without the fix, and none with it.
