# Bug 2234: an interrupted `accept-loss` splits its two survivors

Status: fixed.

## How it showed

A change of timing made one of the simulator's random schedules of `accept-loss` fail. Three of five hosts were given up, and both survivors were restarted in the middle. One had the forced epoch, and the other never took it on. Every repeat was refused, since a node didn't answer.

## Cause

Only an era's voters were told of it beforehand, and two survivors have one voter. Once that had been rebooted, nothing could vouch for its era to the other.

## Fix

If fewer than three survivors answer, every member that is left must have stored the invitation before the epoch is forced.

## Tests

`rivals::given_up::the_second_of_two_survivors_follows_an_epoch_that_was_forced_just_before_a_reboot` fails with the rule taken out. Seed 3 of `salvage::random_schedules` failed before the fix.
