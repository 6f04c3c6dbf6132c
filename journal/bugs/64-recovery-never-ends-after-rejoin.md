# Bug 64: after `--rejoin`, recovery never ends, and `status` tells the operator to delete disks that are whole

Status: fixed.

## How it showed

Three hosts were given up with all the copies of one staged write, and then rejoined. That write's object stayed damaged, recovery always had objects left, and `status` went on naming other disks as lost.

## Cause

The write had been written back as damaged on every copy. The rejoin made some of those surplus, and a surplus copy counts as left to copy until its homes have it undamaged. Disks are looked over only when nothing is left.

## Fix

A damaged copy whose home has it damaged too is no longer counted as left to copy (`Holder::supply`). It is still offered, it is never dropped, and health still counts the damage.
That the staged object which came back didn't mend the blocks was [bug 231](231-staged-write-stays-lost.md).

## Cost

None. The partition stays in doubt until the blocks are overwritten or the disk is deleted.

## Tests

`salvage::rejoining::disks_that_a_rejoin_makes_whole_are_no_longer_named_beside_one_that_stays_damaged`. Without the fix it failed, because the disks were never looked over again.

In the original script `status` now names only the disk that `check` finds damaged.

## Attack

A review ran its test again after changing how a salvage stores lost staged writes, and tried nothing more.
