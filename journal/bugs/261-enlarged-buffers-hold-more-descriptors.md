# Bug 261: a compromised destination QEMU can leave far more descriptors unread than a socket usually holds

Status: fixed.

## How it showed

In a review of [bug 250](250-unread-tethers-pile-up.md)'s fix. A client enlarged the buffer of the socket for notices before handing it over, and was sent all 400 tethers that it asked for, without reading one.
With `net.core.wmem_max` at 4 MiB, that buffer should hold about ten thousand. That enough of them keep other guests from starting their disks was shown for [bug 177](177-descriptors-left-unread.md), and wasn't run again.

## Cause

Both bugs' fixes left it to a socket's buffer to limit what is unread in it. But the client makes the socket for notices, and a tether gives it the node's end of the connection too.

## Fix

At every 256th question whose answer may bring a descriptor, the connection's thread waits until both sockets have been read (`vhost/control.rs`).

## Cost

None for a client that reads what it is sent.

## Tests

`a_migrations_destination_cannot_make_room_for_more_tethers_by_enlarging_a_socket` failed without the fix. It tries only the socket for notices.

## Attack

A review read it, and ran nothing. Both questions that can bring a descriptor are counted, and a socket for notices can't be replaced until its tethers have been read. It found no way round.
