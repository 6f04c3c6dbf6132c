# Bug 67: health says "Everything has three copies" after `check` has found one good copy, or none

Status: fixed.

## How it showed

With the scrubber paused, a block rotted on two of its holders, or on all three. `kelpie check` failed, and 30 s later health was `ok`.

## Cause

A plain check changes no data, so it doesn't mark damage in the store, and health knew only of marks.

## Fix

A holder lists the copies in which a check has found damage, in a file `seen-damage` on their drive, which it saves before it answers (`drives/seen_damage.rs`). Health is `degraded` while it has any, and names `kelpie check --repair`. A copy leaves the list when a reading that began later finds it sound, or it is freed.

Such copies also count as damaged whenever another node asks. Before, a node would drop the last good copy on their word. Now it has them mended first.

## Cost

A holder reads those copies again and again until they are mended, at up to 4 MiB/s. If it restarts with over 16,384 of them, or can't read the file, it suspects all that drive's copies until a check or that reading has been through them. Format: one new file on a drive, which exists only while there is such damage.

## Tests

`copies::seen_damage` in the simulator: across restarts until a repair, with no good copy until an overwrite, and the last good copy on a former home. All three fail without the fix. The original script on real processes no longer shows the bug.

## Attack

A review ran drives that return, open late or outlive their data directory, and found bug 124. It added tests of a list that is unreadable or too long. With a map on bad sectors on all three homes, health never said `ok` across restarts, though those nodes then went down with stalled drives.

Not run: a plain check remembers damage, but not a copy that is missing. No way was found for a copy to go missing without raising a doubt.
