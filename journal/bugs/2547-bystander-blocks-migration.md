# Bug 2547: a host that is stopped for its upgrade blocks migrations from a node of 0.2.0

Status: fixed.

## How it showed

An outside test of operations stopped a node that had no VM, in maintenance. `virsh migrate` from an old node to a new one then failed, saying that the stopped one might be the source.

## Cause

An old source can't be asked, so all the others were, and any silent one was suspected.

## What was tried

Not suspecting a node in maintenance, if the disks are reserved at an old node and the run began under 0.2.0. That was built, and ended the refusal.
A review found that it lets a VM which was replaced during that maintenance have its disk back, as in [bug 1993](1993-migration-beside-an-old-node.md). Right data comes first, so it was taken out.

## Fix

Since 0.4.0 no node talks to one of 0.2.0, so every source can answer for itself, and a bystander's silence matters only if none does.

## Tests

`a_silent_host_is_taken_for_an_arrivals_source_only_if_the_disks_own_node_has_not_denied_it` takes the place of the expected failure, which needed a node of 0.2.0.
