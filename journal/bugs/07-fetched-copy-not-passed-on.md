# Bug 7: health is `ok` with two copies after a draining source goes silent

Status: fixed.

## How it showed

Two of an object's homes were lost, and the third was draining. Two new homes had fetched the object, and a slower one hadn't, when the source went silent and then out. Health was `ok`, and `kelpie check` failed.

## Cause

A home that had fetched a copy left the other homes to its source. The source's going raises a doubt only if it is among the partition's first five, which a draining node never is.

## Fix

A node doubts a partition after any fetch there, whatever the source (`holder/recovery/fetched.rs`). It waits until that partition's fetches have paused, so that a filling node doesn't list it for each object, and counts against health meanwhile. This also covers a home that confirms a surplus copy and loses it before the other homes have theirs.

## Cost

One more comparison of digests for each partition that is repaired, so health returns to `ok` about a third of a second later. While a host fills, it also lists a partition to the other homes after each spell of fetches. That hasn't been measured at scale.

## Tests

`copies::fetched_copy` in the simulator, which is the original case. Without the fix all ten seeds end with objects short of a copy, and the control passes.

## Attack

A review ran the case under a very low limit on recovery, and found bug 123.
