# Bug 1881: after a few dozen snapshots of a rewritten region, an idle cluster rebalances without end

Status: fixed.

## How it showed

In an outside test of limits: 55 changes of weights in 100 idle seconds, on five hosts of 1 GiB.

## Cause

All versions of a slot are in one partition, here an eighth of a host. The balancer took that for a node whose partitions are all large, and shed share until it moved. It then did the same to the next node.

## Fix

From the third plan for the same data on the same nodes, each doubles the bytes by which a node may be off its target. So hosts can stay uneven by about the largest partition. A change of nodes, sizes or a sixteenth of the data begins afresh.

## Tests

`the_weights_rest_although_one_slot_has_many_versions`, in the epoch's crate.
