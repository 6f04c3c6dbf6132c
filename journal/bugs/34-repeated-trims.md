# Bug 34: a guest's repeated trims take gigabytes of its host's memory

Status: fixed.

## How it showed

A guest wrote 4 KiB in each of 1,024 slots, and trimmed those 4 GiB 30,000 times in 3 s. Its node grew to 1,730 MiB, against a bound of 768, and so did each successor.

## Cause

A trim was charged nothing where the checkpoint had no data. But the fold queued an entry for every trim of every slot that the tail had ever written.

## Fix

A trim of a whole slot marks it as empty in the fold's draft, and trims of an empty slot aren't queued. They change nothing, so a fold's result is the same.
[Bug 36](36-trims-freeze-a-takeover.md)'s charge also bounds how many such trims a tail has.

## Cost

None.

## Tests

`trims_of_a_slot_that_is_already_empty_take_no_memory`, which failed without the fix.

## Attack

A review read the fold's rule, and ran nothing. A trim of a whole slot leaves it no layer, and the next write marks it as in use again, so no trim that matters is dropped.
