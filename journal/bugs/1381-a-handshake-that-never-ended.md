# Bug 1381: one NBD handshake got no answer after a power cut

Status: fixed.

## How it showed

In `scripts/worst-day` on one machine, with 16 nodes of a development build at c3d0c5a2. The other 41 disks were served within 4.5 s of the cut, and health was `ok`. The logs weren't kept.

## Cause

Linux can forget a connection, with no reset, if its listener closes just as it is being made. NBD's server speaks first, so the client sends nothing, and never finds out.

A program that closed a listener on one thread while another connected over loopback left 179 of 5,236 clients connected to nothing. It watched the first for 5 s, and the rest for 0.1 s. That this was what happened in that run is inferred.
An earlier script that ended a whole process never hit the moment in 1,923 tries, and nor did about 24 more power cuts.

## Fix

That client was `kelpie bench`. It now sends TCP keepalives during the handshake, as nodes do among themselves, and so gets its reset within a second.

A server can't do that for its clients, since it has never heard of the connection. Other NBD clients over TCP need keepalives or a time limit of their own, as they do when a host loses power. Guests on Unix sockets need neither.

## Tests

`a_connection_that_a_dying_server_forgot_is_found_out` holds the connection half made with `TCP_DEFER_ACCEPT`. It fails without the fix.
