# Bug 5: a drive hangs for 10 s, and its node drops last copies that nobody has fetched

Status: fixed.

## How it showed

A node with two drives was draining when two others were lost. One of its drives hung for 10 s and came back intact. Saved data was then gone for good, and health was `ok`.

## Cause

Recovery took a copy that it could no longer see for one that had been freed, and skipped its fetch. But a stalled drive's copies are hidden too. No failure was noted, so the whole partition counted as confirmed, and was dropped once the drive was back.

## Fix

Two rules, each enough by itself (`holder/recovery/offer.rs`):

- A copy is dropped only if each of the three homes has confirmed that very object. Before, it was enough that nothing had failed.
- `Drives::look_up` answers *held*, *absent* or *unknown*, and *absent* only while every listed drive serves. *Unknown* fails the job, which is tried again.

## Cost

On a node with a failed drive, a copy that is freed during a repair delays its partition by a second. Protocol: answers about copies have a third value.

## Tests

`copies::hand_over` in the simulator. Without the fix all ten seeds lose objects, and the control passes. The original script on real processes no longer shows the bug.

## Attack

A review read every way that a copy is dropped (surplus, unreadable map, move between drives, rejoining), with drives that stall, fail or are removed between a confirmation and the drop. It found no fault in the hand-over, and ran no new case for it. A move between drives could drop a good copy for a rotten one: see bug 124.
