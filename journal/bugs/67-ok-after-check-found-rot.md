# Bug 67: health says "Everything has three copies" after `check` has found one good copy, or none

Status: fixed.

## How it showed

With the scrubber paused, a block rotted on two of its holders, or on all three. `kelpie check` failed, and 30 s later health was `ok`.

## Cause

A plain check changes no data, so it doesn't mark damage in the store, and health knew only of marks.

## Fix

A holder lists the copies in which a check has found damage, in the file `seen-damage`, which it saves before it answers (`holder/seen_damage.rs`). Health is `degraded` while it has any, and names `kelpie check --repair`. A copy leaves the list when a reading that began later finds it sound, or it is freed.

Such copies also count as damaged whenever another node asks. Before, a node would drop the last good copy on their word. Now it has them mended first.

## Cost

A holder reads those copies again and again until they are mended, at up to 4 MiB/s. If it restarts with over 16,384 of them, or can't read the file, it suspects all its copies until a check or that reading has been through them. Format: one new file, which exists only while there is such damage.

## Tests

`copies::seen_damage` in the simulator: across restarts until a repair, with no good copy until an overwrite, and the last good copy on a former home. All three fail without the fix. The original script on real processes no longer shows the bug.
