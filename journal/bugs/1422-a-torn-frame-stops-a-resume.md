# Bug 1422: a busy disk can wait for absent keepers in spite of a resume

Status: fixed.

## How it showed

In [an attack](../attack-on-freeing.md), in the simulator. Five hosts with `--trust-drives` lost power while a guest wrote without pause, and no file was damaged.

| Hosts away | The cut | Runs in which the disk was still stopped after 90 s |
|--:|---|--:|
| 1 | keeps a random part of what wasn't synced | 0 of 120 |
| 2 | the same | 6 of 120 |
| 2 | keeps none of it, so tears nothing | 0 of 120 |

## Cause

It was the price of [bug 1180's fix](1180-resume-covers-rot-in-a-last-frame.md). A torn frame couldn't be told from one that was acknowledged and then damaged, and the absent keepers may have the only other copies.

## Fix

A torn frame now has a sector that is still [blank](../last-frames.md), which proves that it was never acknowledged. It is dropped with no doubt. Files that 0.2.0 made keep the old rule until `cluster upgrade`.

A drive that leaves rubbish or bad sectors in the frame, and none of it blank, still makes a disk wait for an absent keeper. Those are the very bits of a saved write that was damaged, so right data comes first. The keeper logs a warning, and `status` names the hosts that are awaited.

## Tests

`last_frames::three_keepers_resume_although_the_cut_tore_a_write_on_one` was an expected failure. It made a page unwritten by zeroing it, and now puts back what the page had before.
Every kill and power cut in the tests of `wal` must now leave no doubt. `resuming::the_word_does_not_cover_a_log_whose_last_frame_was_dropped` still requires the wait after rot.
