# Bug 61: `kelpie up` can never bring a cluster back after `member remove`

Status: fixed.

## How it showed

After a node was removed, and `kelpie down`, every `kelpie up` stopped all the nodes again and exited 1.

## Cause

The removed node refuses to start, and `up` took any node's end for the cluster's failure.

## Fix

A node of an old cluster that ends is reported, with the end of its log, and `up` goes on without it. It still fails if a new node ends, if all do, or if the rest don't serve (`kelpie/src/local/launch.rs`).

## Cost

None.

## Tests

`up_brings_a_cluster_back_without_a_node_that_was_removed`, which fails without the fix. In the original case the cluster now comes back with its data.

## Attack

A review added a reboot. The four nodes that are left of five then wait to be confirmed, which `up` now does ([bug 135](135-power-cut-needs-an-operator.md)): `up_brings_back_the_four_that_a_removal_has_left`.
