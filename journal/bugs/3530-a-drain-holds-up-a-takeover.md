# Bug 3530: a drain keeps logs from being taken over after a power cut and two losses

Status: fixed.

## How it showed

Seed 128 with `--chores` ended with `stuck: orders on {1}, or on recovery`, and no shard of the catalog had an owner. Nothing was lost, and no answer was wrong.

| Second | What happened to the four hosts |
|---|---|
| 22 | All lost power. |
| 60 | n0 was emptied, and n2 went back to an old backup. |
| 115 | The operator confirmed the history, and a drain of n1 began. |
| 116 to 322 | Takeovers began over and over. The calls to install a keeper that were logged as lost all went to the new n0, and none to n2. |

## Cause

Each takeover was weak, and began a branch on n1 and n3. Such a writer spares a keeper that the branch began without, here n2, if three other hosts can commit. It counted n1, n3 and the new n0.

But the placement was n0, n2 and n3, since n1 was draining. A leaver stayed on only in a set that would otherwise be smaller than the placement, and n2's vacant seat filled that place. So the set on offer had two working seats, no move began, and the takeover ran out of time. The drain in turn waited for the logs to leave n1.

## Fix

While a wanted keeper is spared and fewer than three seats work, a sitting keeper stays on, up to five seats. That is the set that the takeover would have had with no drain. Once it has ended, n2 is installed and n1 leaves. The rule acts only where no move could have begun.

The other way, not tried, is to stop sparing n2. That would erase what may be the last copies of commits, while a safe set is at hand.

By reading, a set that already has five seats, of which two are spared and one is down, still waits for the host that is down to return or go out.

## Tests

`few_hosts::a_drain_does_not_hold_up_a_takeover_after_a_power_cut_and_two_losses` and the seed both fail without the fix, and pass with it.
Of 50 seeds with `--chores` and 50 with `--resumes`, it changed the outcome of that one, and the trace of no other that passes.
