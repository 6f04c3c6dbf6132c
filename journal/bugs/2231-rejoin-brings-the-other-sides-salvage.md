# Bug 2231: `--rejoin` lets the other side's salvage outrank a sound disk

Status: fixed.

## How it showed

In a review of the fix of [bug 1729](1729-rejoin-erases-last-copies.md), and then in the simulator. Eleven hosts were split into eight and three, and `accept-loss` was run on each side. The three rejoined. After a power cut, a disk that the eight had never lost stayed stopped, even after another `accept-loss`.

## Cause

A rejoining node keeps its logs, and a branch with more salvages outranks any with fewer. The three had salvaged the disk, and the eight hadn't needed to.

## Fix

A folder whose history has accepted the loss of one of the cluster's voters can't rejoin it. `--rejoin` says so, and changes nothing. Nor does such a node take on the cluster's epoch, which would hide that fact. It has to start empty, so any last copies that it has must be exported from its own side first.

## Tests

`rivals::given_up::no_rejoin_lets_the_other_sides_salvage_replace_a_saved_write` fails with the refusal taken out.

The same review suspected that an ordinary kept log could change a block that was read after `accept-loss`. It can't, since the salvage began a branch that the log isn't on. `logs_that_a_rejoin_has_kept_change_no_block_that_was_read_since` cuts the power at five moments of the rejoin, and accepts a loss again.
