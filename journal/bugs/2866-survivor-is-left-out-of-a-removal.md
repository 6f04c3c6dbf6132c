# Bug 2866: a survivor is left out of a removal, and refuses the era that follows

Status: open.

Harm: stop.

Known issue: If most hosts of a small cluster have changed addresses, and two are then lost, `member remove --yes` can go on without a survivor. That one refuses the new era, and the cluster isn't healthy. It was seen in one simulated run of four hosts, and no way out was tried.

## How it showed

Only in the simulator, with seed 4,856 at 536d5eee, as one of 5,376. That seed passes at 762f5619. The changes between them shift schedules, and nobody has ruled out that one of them is the cause.

Three of four hosts took new addresses, and no new epoch followed. Two of those three were destroyed, and one of the two came back empty. The operator removed the other with `--yes`. The epoch that followed had the fourth host `out`, though it was running. That host said that too few hosts vouch for the era, and was still apart when the 120 s for recovery ended. The run ended there, so its data wasn't read back.

## Cause

Only that log was read. Why the removal didn't hear the fourth host isn't known. The changed addresses are a guess.

## Why it stays

No fix was tried.

## Tests

The seed is in `expected_failures.rs`. A change of schedules may make it pass without a fix, so it needs a scripted test.
