# Bug 664: after `accept-loss`, the catalog may lack a reservation, and its path can go to another disk

Status: fixed.

## How it showed

A developer found it in the simulator, beside [bug 663](663-path-of-a-nameless-disk.md). Two of a shard's keepers were down during a `disk attach`, and the other three were then given up. The disk's own log lost nothing.
Its node started without its list of sockets, another disk was attached at the VM's path, and was served there.

## Cause

A disk's log tells the catalog of a change once, and records that it has. If a salvage of the shard loses that record, nothing repeats it until the disk's listing next changes. [Bug 605](605-attach-at-a-forgotten-path.md)'s check hears only the logs that the catalog lists at the node.

## Fix

A node that has started doesn't take the catalog's word for a disk that is older than a salvage of its shard. It asks that disk's log too, before it concludes which sockets are its own (`reserved_here` in `node/src/sockets.rs`).
A shard keeps for good the ids that each salvage skipped, so this needs no new record, and depends on neither the survey nor a dismissal. It also brings the forgotten socket back.

Mending the listing itself is [bug 667](667-list-lacks-a-reservation.md).

## Cost

Availability, only in a cluster whose catalog has been salvaged, but for as long as such disks exist. At each start a node asks each of their logs once, 16 at a time. Until all have answered it recalls no forgotten socket, and gives out no new path.
One that is stopped, or has lost its log, has that effect on every node that starts, until it is deleted. A forced detach isn't enough. The refusal names the disk, and advises that.

Sockets that a node remembers, and commands without a socket, are as before. In a cluster that has accepted any loss, a start also lists the catalog once more. No format or protocol changed.

## Tests

`a_node_recalls_a_path_whose_listing_went_with_a_loss` was the expected failure. Its node now forgets a second time, after recovery, and must then give out a free path.
`a_stopped_disk_whose_listing_went_with_a_loss_keeps_its_path_until_it_is_deleted` draws the refusal, and follows its advice. The advice for a disk that has lost its log is only read, and real processes weren't tried.

## Attack

A tester gave up three of eight real nodes, which salvaged shards of a catalog with 30 disks, a snapshot and a clone. A node that had lost its list of sockets recalled them, refused a path that was taken, and gave out new ones, also with one other host down. After a plain restart it did so with two down. Fifteen clients on another node kept their connections.
Nothing was found. No listing was lost in that run, and no disk was stopped.
The former expected failure keeps its assertions, makes them twice, and adds one.
