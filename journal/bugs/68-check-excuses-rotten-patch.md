# Bug 68: `kelpie check` passes with a block rotten in all three copies of a patch

Status: fixed.

## How it showed

An object was a patch for good, after an earlier loss. One of its blocks rotted in all three copies, and the check passed.

## Cause

A copy that was both behind and damaged was reported as behind. The check then excused it, since it had all the blocks that were needed.

## Fix

Damage is reported first (`holder/client/check.rs`). And a copy in which a check has seen damage vouches for no block, as bug 67 describes.

## Cost

None.

## Tests

`copies::seen_damage::a_check_fails_on_rot_in_an_object_that_is_a_patch_for_good` in the simulator, which is the original case. It fails without the fix, and its control passes.

## Attack

A review read how faults are excused, and ran nothing new. A copy that is damaged, by a mark or by a check's finding, vouches for no block.
