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

## Attack

A tester ran the first case again, to 2,600 and to 3,056 snapshots. No node stalled or was marked down, no write and trim took over 0.9 s, and the snapshots that were sampled read back right. But in the longer run one holder's memory peaked at 598 MiB, against a limit of 576, which is [bug 771](771-block-map-has-no-bound.md) at fewer snapshots than its page has.
**Health wasn't `ok` throughout**, though. In both runs, on a busy machine, it was `degraded` at several looks from about 1,600 snapshots on, with partitions to compare and copies that held only recent writes. It was `ok` again at the first look after the guest stopped.
The cause wasn't traced. It fits holders that are still slow ([bug 771](771-block-map-has-no-bound.md)), so that writes go to stand-ins.

A second script wrote and trimmed 96 blocks across two slots at random, and compared snapshots and clones with a model. Two runs made 741 snapshots, 53 rollbacks and 14 clones, and deleted snapshots throughout.
Holders were killed six times and emptied six times. Everything was read after each repair, after four fifths of the snapshots had been deleted, and after one more holder was lost. None of 4,500 reads was wrong, and `check` passed.
A shorter run without faults left the same space in use before and after the fix, to within 0.1%, so nothing more is kept either.

By reading, the results are the same: the entry that may be folded is always the one just before, the questions never go back, and a pin is dropped only if it is too old or doesn't cover the block.
