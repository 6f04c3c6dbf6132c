# Bug 1422: a busy disk can wait for absent keepers in spite of a resume

Status: open.

Harm: stop.

Known issue: If a power cut tears a disk's last write on a keeper, and two of its other keepers stay away, the disk waits for one of them, even after `cluster resume --yes`. `status` doesn't mention the torn write. Bring one of the two back. Nothing is lost.

## How it showed

In [an attack](../attack-on-freeing.md), in the simulator. Five hosts with `--trust-drives` lost power while a guest wrote without pause, and no file was damaged.

| Hosts away | The cut | Runs in which the disk was still stopped after 90 s |
|--:|---|--:|
| 1 | keeps a random part of what wasn't synced | 0 of 120 |
| 2 | the same | 6 of 120 |
| 2 | keeps none of it, so tears nothing | 0 of 120 |

## Cause

It is the price of [bug 1180's fix](1180-resume-covers-rot-in-a-last-frame.md). A torn frame can't be told from one that was acknowledged and then damaged, and the absent keepers may have the only other copies.

## Tests

`resuming::three_keepers_resume_although_the_cut_tore_a_write_on_one` is expected to fail. `resuming::the_word_does_not_cover_a_log_whose_last_frame_was_dropped` requires the wait.
