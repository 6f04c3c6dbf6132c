# Bug 250: a migration's compromised destination QEMU can keep other vhost-user guests from starting their disks

Status: fixed.

## How it showed

In a review of [bug 25](25-migration-forgets-reads.md)'s tether. A client at a migration's destination was sent one on its socket for notices, left it unread, and was served on.
It could so leave one in socket after socket. That enough of them keep other guests from their records was shown for [bug 177](177-descriptors-left-unread.md), and wasn't run again.

## Cause

Bug 177's fix waits only for what is unread on the connection itself.

## Fix

Once a socket for notices has carried a tether, the connection's thread neither replaces that socket nor ends until it has been read or closed (`vhost/control.rs`).

## Cost

One more descriptor for each connection. A QEMU that is frozen with a tether unread keeps its socket from the next, as in bug 177.

## Tests

`a_migrations_destination_gets_no_further_while_it_leaves_a_tether_unread` failed without the fix. It tries both a new socket for notices and a new connection.

## Attack

A review read for other ways to leave tethers unread. The wait comes only when a socket is replaced or the connection ends, and until then the only limit was the socket's buffer, which the client can enlarge.
That was run, and is [bug 261](261-enlarged-buffers-hold-more-descriptors.md). By reading, the one other descriptor sent on that socket goes only once, as the node stops.
