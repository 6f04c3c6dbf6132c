# Bug 137: A removed node wakes, and its old VM writes to the disk of a new node with its name

Status: fixed.

## How it showed

In a review of the fix for [bug 3](03-replaced-node-wakes.md). n5 froze under a VM and was removed. A new host joined as n5, and the VM was started there. The old n5 woke, and before it heard of its removal, the old VM
reconnected and had a write acknowledged.

## Cause

Reservations go by name. A replaced node's calls are refused for that reason, but a removed one's were taken, so that it can save its guests' writes as it stops.

## Fix

The epoch remembers the name that a removed node had, and refuses its calls from the epoch in which another takes that name (`membership/src/ledger.rs`).

## Cost

One more field in the stored epoch.

## Tests

`a_removed_node_that_wakes_writes_nothing_to_the_disk_of_one_that_took_its_name`, which fails without the fix. `a_replaced_node_that_wakes_writes_nothing_to_its_successors_disk` is the control.

That refusal rests on the keepers' having the new epoch: see [bug 151](151-former-node-writes-through-unaware-keepers.md).

## Attack

A tester froze a real node under a client, removed it, and attached the disk at a new host with its name. The old node was woken with a write and a new connection waiting. Neither was served, and the new client's block stayed. Nothing was found, in one run.
