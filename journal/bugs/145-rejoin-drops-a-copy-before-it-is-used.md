# Bug 145: hosts that rejoin drop the last good copies of a block that the survivor could not mend

Status: open.

Known issue: if hosts rejoin after `accept-loss`, and every surviving copy of a block is damaged and can't be mended just then, as on a full drive, they drop their good copies and the block stays an error. Make room on every node, and copy those hosts' folders, before `--rejoin`.

## How it showed

In a review of [bug 132](132-rejoin-misses-a-copy-that-is-out.md)'s fix. Three hosts were given up, a block rotted on its one surviving holder, and that drive was full. The three rejoined, two of them with good copies.
Room was made afterwards, but the block was an error for good.

## Cause

`Holder::screen` drops its copy once each fetch has been answered, even if the answer is that the copy is still damaged.
By reading, the same happens if the call for the blocks is lost. And where there are holes to fill, nothing verifies the other copies or asks for their damaged blocks by name.

## What was tried

No fix yet. Waiting for an undamaged copy would stall the rejoin for good whenever the damaged block is one that the rejoining node lacks too.
The other nodes must say which blocks they still need, and it must keep its copy for as long as it has one of those. `status` must then say what it waits for.

## Cost

None.

## Tests

`salvage::last_copy::hosts_that_rejoin_keep_a_block_that_a_full_survivor_cannot_mend_yet` is expected to fail. Its control, `hosts_that_rejoin_mend_a_block_that_is_known_to_have_rotted`, passes.
