# Bug 2110: a damaged second copy stays on a drive that is back, while health is ok

Status: fixed.

## How it showed

In the simulator's seed 2985: "missing copies while health is ok". A drive whose reads failed was given up, and came back with blocks marked as damaged. By then the node had a sound copy on another drive. The mover tried to unite the two at every pass, and `check` reported the damage.

## Cause

The object belonged on the returned drive, and the mover drops no source while the target has damage. It mends only the blocks that the source has, and peers mend only a node's best copy. So nothing clears a mark on a block that the best copy has freed. Health goes by the best copy, while `check` also heeds damage that was seen in the other.

A debugger showed the target reconciled, and the drop refused, at each pass. Which blocks kept their marks was inferred from the code.

## Fix

If the target is still damaged once the source is proved redundant, the mover unites the copies on the best one's drive instead. The damaged copy goes on a proof of its own, and a later pass moves the object. That costs one more reading and copying of such an object. No format changed.

Until the mover reaches the object, `check` can still report the second copy's damage while health is ok.

## Tests

`damage_in_a_block_that_only_the_target_has_does_not_hold_up_a_move`, in the drives' crate, fails without the fix. Seed 2985 passes with it.
