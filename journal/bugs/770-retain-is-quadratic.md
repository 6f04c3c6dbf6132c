# Bug 770: many snapshots of a region that is written and trimmed get healthy nodes marked down

Status: fixed.

## How it showed

A tester's guest wrote one slot and trimmed all but its first block between snapshots, which came 10 to 25 times a second. From about 1,600 snapshots on, the slot's holders said that their drives had stalled, and were marked down, once two together. No data was lost.

## Cause

Each snapshot left a discarded entry for each of 1,023 blocks. For every entry, Retain searched the later ones for the first that isn't discarded, and then the pins up to that. Both searches are quadratic in the length of such a run. The work is done inside the writer's batch, whose time counts as the drive's.

## Fix

Both searches go on from where they stopped for the entry before (`Sight` in `store/rules`). The results are the same.

## Cost

None. The map itself still has no bound, which is [bug 771](771-block-map-has-no-bound.md).

## Tests

`retain_passes_once_over_a_run_of_discarded_entries` has a million entries, and runs out of its minute without the fix. `retain_does_as_defined_for_every_short_history` compares the result with the plain search's, for every history of five positions.
The tester's script, with real processes, now reaches its 2,600 snapshots with no stall. Health was `ok` at each look, and the slowest write and trim took 0.5 s. More snapshots weren't tried.
