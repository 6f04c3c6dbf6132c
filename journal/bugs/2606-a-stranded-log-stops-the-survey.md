# Bug 2606: after a restore, one stranded log leaves other disks' blocks short of copies

Status: open.

Harm: data.

Known issue: After a restore from backups made host by host, a block that only some copies still have isn't repaired while any log is stranded, so one more lost host can cost it. Run `kelpie check --repair` and see to the stranded logs at once.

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

Recovery compares coverage, so it can't see that a copy has replaced or freed a block. Only the survey mends that, and it doesn't begin while health is `unavailable`. Another disk's log was stranded, as is common after such a restore, and that lasts until an operator accepts the loss.

## Why it stays

A fix has the survey leave out the logs that are stranded, stopped or kept by nobody, and go through the other disks. It passed these tests, the simulator's other scripts and the 256 restore seeds of CI, but came too late to be merged.

The restore and two wiped hosts are more than two losses, and the block wasn't saved since, so no promise covers that seed. The judge stays as it is, since a block shouldn't be left with one good copy for days.

## Tests

In `replaced_blocks`, `a_stranded_disk_keeps_no_other_from_getting_its_blocks_back_to_three_copies` and `a_stranded_shard_keeps_no_disk_of_another_from_getting_its_blocks_back_to_three_copies` are expected to fail.
