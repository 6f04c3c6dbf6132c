# Bug 1480: after a restore, health is ok although a snapshot has come back without some blocks

Status: fixed.

## How it showed

In an attack on the fix of [bug 1420](1420-health-misses-a-freed-inherited-block.md), in the simulator. A disk and its clone both overwrite a snapshot's blocks. The disk's five keepers are backed up, the snapshot is deleted, and those keepers go back to their backups.
Among twelve hosts, health was ok two minutes later, and `kelpie check` then named the disk. That is five lost folders, where two are promised.

## Cause

The lost record freed blocks and wrote none, so no copy's coverage is beyond what the disk names. Nor does the disk have a deleted snapshot any more. Those are the two signs by which the survey chooses the objects to look into (`likely_outrun` in `node/inventory.rs`).

## Fix

The first of these was built, since it needs no new format and so also covers stores of format 10. Its cost wasn't measured.

| Option | |
|---|---|
| Look into every object that differs between a snapshot and its disk | After every power cut, each holder would read the maps of most objects that guests write. |
| A copy notes the position of the latest proof that freed some of it | The survey would compare that, as it does coverage. It looks right, and changes the stores' format. |

## Tests

`space::status_names_a_disk_that_has_gone_back_past_a_snapshots_deletion` was an expected failure, and passes.
