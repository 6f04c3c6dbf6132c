# Bug 58: after `recovery limit 20`, meant as `20M`, repair sleeps for 13 hours, even after `recovery resume`

Status: fixed.

## How it showed

The limit was put right after 10 s, and nothing was copied for hours. `scrub limit` did the same to the scrubber.

## Cause

Fetches under way were charged at the low rate, and slept off that debt while they held every turn.

## Fix

A wait for the pacer ends when the cluster's settings change, and the debt is forgiven (`Holder::pay_under`). Recovery and the scrubber both use it.

## Cost

None.

## Tests

`copies::low_limit` in the simulator, for recovery and for scrubbing. Both fail without the fix. The original script on real processes no longer shows the bug.

## Attack

A review read the three pacers of recovery. A source never charges below 64 KiB/s, so its debt is short, and a target's always has a waiter to forgive it. The long pause that a low limit makes hid bug 123.
