# Bug 176: a compromised QEMU slows its node, by forking and connecting again and again

Status: fixed.

## How it showed

In checking docs/security.md. 812 processes each opened a VM's own socket and stayed alive, and another then connected without pause. A neighbour made 190 saved writes in 5 s, where it had made 1,631, and one took 0.84 s.

## Cause

At each connection's start and end, the node looks in `/proc` for every process that has used that socket, on the thread that serves guests.

## Fix

A socket with more than 16 such processes and connections rests before it accepts, for 1 ms for each (`node/sockets/socket.rs`).

## Cost

A VM whose socket 1,024 living processes have used waits a second to connect. One look at them all still holds the thread for some tens of milliseconds.

## Tests

`a_socket_that_many_living_processes_have_used_is_slow_to_accept`, which failed without the fix. The original case wasn't run to its end again: binding that many processes now takes over five minutes.

## Attack

A review tried to block the look in `/proc` itself, with a process that was starved for 18 s while it started another program. On Linux 7.3 a neighbour never waited over 5 ms. Older kernels are in [the leads](../leads.md).
