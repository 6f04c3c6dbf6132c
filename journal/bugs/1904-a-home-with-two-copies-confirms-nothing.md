# Bug 1904: health never returns to ok while a home has an object on two drives

Status: fixed.

## How it showed

In the simulator, at seed 1071 of 65094bf1. Two nodes tried each second to drop their outdated copies of one object. [The fix of bug 1701](../dropping-copies.md) caused it.

## Cause

One home had a good copy, and a damaged one on another drive, which the mover left alone. A node refused to reconcile while it had several copies, and every drop now needs that.

## Fix

It reconciles its best copy. The refusal kept the mover from dropping the copy that had just gained, and a `Redundant` is void after any gain.

Why the damaged twin stayed wasn't traced. By reading, its damage was in a dead block, and audits look only at the best copy. That costs only room.

## Tests

`a_write_is_found_in_a_patch_that_has_yet_to_be_united_with_the_best_copy` reconciles beside a second copy; it wasn't run without the fix. The seed got to its end when the fix was switched on in the middle of it.
