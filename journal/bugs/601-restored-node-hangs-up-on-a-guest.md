# Bug 601: a restored node hangs up on a running vhost-user guest if its path once had another disk

Status: fixed.

## How it showed

An attack on [bug 501](501-stale-list-of-sockets.md)'s fix restored a node's folder and notes from before a path had passed to another disk. That disk's QEMU 7.2 reconnected, was cut off in its handshake, and hung.

## Cause

The node closed the socket as soon as the earlier disk's log had given the path up, although the VM of the present one was waiting there.

## Fix

A socket that is only remembered stays open until every disk that is reserved at the node has answered, and is closed only if none names it. In the original case the guest now carries on.

## Cost

While the catalog or one of those logs is out of reach, a socket that was detached in the node's absence stays, and new clients wait there. The path can still be given to another disk.

## Tests

`a_restored_node_keeps_listening_at_a_path_that_has_passed_to_another_disk` fails without the fix.

## Attack

A tester repeated the original case once with a real QEMU, and the guest carried on. Three sockets that were detached in the node's absence, one of them a deleted disk's, were gone within seconds of its start, and another disk could be attached at one of the paths. Nothing broke.
A log that stays out of reach was not tried. By reading, the node closes unwanted sockets only once, so a remembered one stays until the next restart if its disk is detached between then and being served.

Once, a restored node served no socket and the cluster was not healthy for 75 s, until the run was ended. The other nodes had been paused during its start, and their logs were not kept. About 450 more such restores didn't repeat it, and the cause is unknown.
