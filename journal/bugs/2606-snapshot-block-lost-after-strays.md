# Bug 2606: a snapshot's block is lost after a restore host by host and two strays

Status: open.

Harm: data.

Known issue: In one simulated run, a snapshot's block became unreadable after a restore from backups made host by host, and the loss of two more hosts before health was `ok`. The cause is unknown.

## How it showed

Only in the simulator, with `--restores` and seed 200,085, at fcc7c894 and at d4c73244. Eight hosts were restored from backups that were made in turn, and one disk's log stayed stranded, so health wasn't `ok`. After a power cut, two hosts got drives of a drill, and were then wiped. A block of another disk's snapshot, which the judge no longer held to be at risk, then timed out.

## Cause

Not traced. The restore may have left that block with fewer than three copies, so that the judge is wrong to require it. Or the strays or the repair may have cost a good copy.

## Why it stays

Nothing was tried. It was found in the last sweep of seeds.

## Tests

`seeds::a_snapshot_outlasts_a_staggered_restore_and_two_strays` is expected to fail. It has only that seed, so a change of schedules may end it without a fix.
