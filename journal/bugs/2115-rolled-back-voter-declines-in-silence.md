# Bug 2115: a rolled-back voter declines the newest epoch, and status gives no way out

Status: fixed.

## How it showed

In the simulator n2 and n3 were destroyed, and health was ok again in epoch 7. Then n4 went back to a backup of epoch 4, n1 was emptied and n0 restarted. After 120 s n4 was still on epoch 4, and n1 not admitted.

Both n0 and n4 advised `member remove n2 n3`. That was refused twice, since "the voters also wait for n4", and once had an unknown outcome. Neither named `confirm-history`.

## Cause

Seen in a debugger: n4 weighs epoch 7 over 800 times, and never adopts or disputes it. So it never answers `Behind`, which the advice of [bug 1000](1000-a-removal-that-few-remember-needs-an-operator.md) depends on.

From reading: only n0 vouches for the epoch. It gives nothing up, but three of n4's voters are silent and may have begun an era. So `Evidence::verdict` gives `Decline`, of which nothing is recorded.

## Fix

The wait is needed, as in bug 1000: the three silent voters could have begun an era, and n0 would then be a stray. But `status` now names the voter that is behind, and `confirm-history`, on both sides (`node/src/status/resume.rs`).

## Tests

`rivals::the_status_leads_a_voter_that_declines_the_newest_epoch_out_of_its_wait` found no such advice before the fix. It follows the advice until health is `ok`, and reads the last write.
