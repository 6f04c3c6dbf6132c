# Bug 663: after `accept-loss`, a node gives the socket of a disk that lost its name to another disk

Status: fixed.

## How it showed

A developer tested a lead from [bug 605](605-attach-at-a-forgotten-path.md)'s fix, in the simulator. A catalog shard lost all its keepers, while the log of one of its disks kept its reservation. That VM's node then started without its list of sockets.
Another disk was attached at the VM's path, and was served there.

## Cause

A node learns from the catalog which logs it must hear. A disk that has lost its name is listed again only by the survey, once recovery has ended, and by then the node had concluded that it had heard them all.

## Fix

While an accepted loss stands, a node first has the nameless disks listed, as the survey does, and then asks the catalog again (`reserved_here` in `node/src/sockets.rs`). That also brings the forgotten socket back.

A disk that kept its name, and lost only the listing of its reservation, is [bug 664](664-lost-listing-of-a-reservation.md).

## Cost

Availability. While such a loss stands, a node that has restarted recalls no forgotten socket, and gives out no new path, until every member and every nameless disk's log has answered, or the loss is dismissed. Sockets that it remembers are as before. No format or protocol changed.

## Tests

`a_node_recalls_the_path_of_a_disk_whose_name_went_with_a_loss` fails without the fix.

## Attack

A tester showed it on twelve real nodes: before the fix, another disk was given the path in two runs of two. With the fix that was refused, the socket came back, and other paths were given out.
With one more member down, every new path was refused and the forgotten socket stayed away, as the cost says. After `dismiss-loss` the socket came back, other paths were given out, and the VM's was still refused. Nothing was found.
