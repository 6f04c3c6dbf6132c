# Bug 3083: data that only clones keep is in nobody's bill

Status: fixed.

## How it showed

A trial as an operator cloned a disk of 64 MiB, and deleted the original. The only disk left had 0 in `own_bytes` and `snapshot_bytes`, so a customer could store for free. Deleting just the snapshot, and overwriting the original, does the same.

## Cause

A block was counted for the disk that wrote it, and only while that disk could read it.

## Fix

A block is billed to the first disk of its family that can read it, in a fixed order with parents first (`inode/orphans.rs`). A clone of a deleted snapshot takes its inherited blocks, and strikes out what each earlier relative reads.
Where two name one object at different versions, a holder says which blocks are the same. If a relative can't be read, the clone keeps its last figures, or has none.

The blocks go into `own_bytes` and `snapshot_bytes`. So a script that bills as the manual said becomes right, and no sent type changes. A node of 0.3.0 still measures in the old way.

Thought about only:

| Option | Why not |
|---|---|
| Split each block among its readers | Fairer, but each of a template's 2,000 clones would have to read all the others. The first reader is usually found among the first few. |
| Go on billing the writer | It may be deleted, and then has no labels and is in no listing. |
| A new field | Old scripts would go on missing it, and nodes of 0.3.0 couldn't decode it. |

## Cost

Measuring a clone reads its parent's checkpoint. A clone of a deleted snapshot is measured afresh each time, since its bill changes with its relatives. One that alone still reads some block looks at every earlier clone. That wasn't timed on a large family.

## Tests

`space::what_only_clones_keep_is_billed_to_exactly_one_of_them`. `a_random_family_keeps_exactly_what_can_be_read_and_is_billed_once_for_each_block` now requires the bills to add up to what is stored.
