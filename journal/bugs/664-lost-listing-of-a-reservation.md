# Bug 664: after `accept-loss`, the catalog may lack a reservation, and its path can go to another disk

Status: open.

Known issue: if a disk was attached in the last seconds before a loss that `accept-loss` lists its catalog shard for, `kelpie disk list` may not show that reservation. Should its node later lose both its folder and the notes beside its sockets, it doesn't bring that socket back, and lets another disk be attached at that path, which the VM then gets. After `accept-loss`, detach such disks and attach them again.

## How it showed

A developer found it in the simulator, beside [bug 663](663-path-of-a-nameless-disk.md). Two of a shard's keepers were down during a `disk attach`, and the other three were then given up. The disk's own log lost nothing.
Its node started without its list of sockets, another disk was attached at the VM's path, and was served there.

## Cause

A disk's log tells the catalog of a change once, and records that it has. If a salvage of the shard loses that record, nothing repeats it until the disk's listing next changes. [Bug 605](605-attach-at-a-forgotten-path.md)'s check hears only the logs that the catalog lists at the node.

## What was tried

Bug 663's fix doesn't help, since the disk has its name. Nothing more was built. A remedy needs two parts, and looks possible:

- The survey would have each disk's log tell the catalog again, before the loss is cleared. That is a new record in every log, or a listing from outside its writer.
- Until then, a node that restarts would have to hear every disk's log. Each node would so open every log of a cluster that has just lost hosts, and one harmed disk would keep them all from giving out paths.

## Tests

`a_node_recalls_a_path_whose_listing_went_with_a_loss` is expected to fail. The advice to detach and attach again is only read.
