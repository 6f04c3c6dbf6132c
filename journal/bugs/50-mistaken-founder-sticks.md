# Bug 50: After a power cut, an emptied founder with `--bootstrap` can stop every disk for ever

Status: fixed.

## How it showed

n0 and n1 came back empty and first, and made a cluster by mistake. When the others booted, n0 gave it up and restarted, but took the mistaken epoch again from n1. That epoch's only voter was n0's old identity, so both waited to be
admitted for ever.

## Cause

A node with no epoch took any cluster's, and looked for the real one only after it had been admitted.

## Fix

A node that has given up a cluster takes only an epoch that has had three hosts. And one that waits to be admitted to a cluster that hasn't keeps looking, as a member does, and starts again when it finds one (`membership/src/start.rs`).

## Cost

None.

## Tests

`a_node_that_a_mistaken_founder_never_admitted_finds_the_real_cluster`, which fails without the fix. The original case depended on timing, and struck 11 of 3,000 simulated power cuts. It now strikes none of them.

## Attack

A review read the start of a node that has given up a cluster, and of one that waits to be admitted. It ran nothing new, and found nothing.
