# Bug 2115: a rolled-back voter declines the newest epoch, and status gives no way out

Status: open.

Harm: stop.

Known issue: If two voters of five are gone but not removed, and then a third is emptied and a fourth rolled back, agreement and all disks wait. `status` advises a removal that is refused. Run `kelpie cluster confirm-history` on the host with the newest epoch, and then follow `status`.

## How it showed

In the simulator n2 and n3 were destroyed, and health was ok again in epoch 7. Then n4 went back to a backup of epoch 4, n1 was emptied and n0 restarted. After 120 s n4 was still on epoch 4, and n1 not admitted.

Both n0 and n4 advised `member remove n2 n3`. That was refused twice, since "the voters also wait for n4", and once had an unknown outcome. Neither named `confirm-history`.

## Cause

Seen in a debugger: n4 weighs epoch 7 over 800 times, and never adopts or disputes it. So it never answers `Behind`, which the advice of [bug 1000](1000-a-removal-that-few-remember-needs-an-operator.md) depends on.

From reading: only n0 vouches for the epoch. It gives nothing up, but three of n4's voters are silent and may have begun an era. So `Evidence::verdict` gives `Decline`, of which nothing is recorded.

## What is left to try

Advise `confirm-history` when a voter keeps declining an epoch. Nothing has been built.

With its fetches marked as confirmed in a debugger, n4 took epoch 7 at once. Health was ok after `confirm-voter` and `member remove n2 n3`. That `confirm-history` does the same is from reading: the command itself wasn't run.

## Tests

`kelpie-sim --seed 216 --chores` is expected to fail.
