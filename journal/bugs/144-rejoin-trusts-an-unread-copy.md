# Bug 144: hosts that rejoin drop the last good copies of a block that has rotted unread

Status: fixed.

## How it showed

In a review of [bug 132](132-rejoin-misses-a-copy-that-is-out.md)'s fix. Three hosts were given up, and a block rotted on its one surviving holder before anything had read it there.
The three rejoined, two of them with good copies. Afterwards the block was an error for good.

## Cause

Screening took a copy for good unless its node already knew of damage. The rejoining node then dropped its own, which might be the last good one.

## Fix

It has the other copies read from their drives first, and they mend from it before it drops its copy. [Bug 145](145-rejoin-drops-a-copy-before-it-is-used.md) has the present rule.

That reading's failure used to be ignored, so if its drive stalled halfway, the node described an unread copy on a second drive instead. Now one call to one store both reads and describes a copy (`Drives::find_damage`),
and there is no answer unless it ends. The same call decides whether a copy with an unreadable map may be dropped. That case has no test of its own: the path that ignored the failure is gone.

## Cost

Speed: each node that rejoins has the other copies of its old objects of salvaged disks read once, outside the recovery limit. It serves no objects meanwhile.

## Tests

`salvage::last_copy::hosts_that_rejoin_keep_a_block_that_has_rotted_unread_on_the_survivor` failed without the fix. Its control, `hosts_that_rejoin_mend_a_block_that_is_known_to_have_rotted`, passed.

## Attack

`hosts_that_rejoin_keep_a_block_that_has_rotted_unread_on_a_survivor_whose_drive_stalls`, from a review, freezes that drive while the hosts rejoin, and needed no fix. A stall in mid-read beside a second drive still has no test.
