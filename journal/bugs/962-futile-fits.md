# Bug 962: the surveyor fitted weights in vain, every second

Status: fixed.

## How it showed

`kelpie-sim --seed 4786` at 20f80093 overran its 120 s of real time. Over 90% of a profile was the balancer's fit. No guest saw anything.

## Cause

Some targets can't be met by any weights, as it seems with that seed's five hosts in two racks. Each fit then took all its 24 rounds and gave no plan, and the next began a second later.

## Fix

After 16 fits with no plan, only one in 16 is tried until the epoch changes. So an imbalance that has become curable may wait for the next epoch, or for up to 15 more changes of fullness.

## Tests

That seed passes with the fix. `weights_are_seldom_fitted_to_targets_that_none_can_meet_until_the_epoch_changes` counts the fits, for two large and three tiny hosts in two racks.
