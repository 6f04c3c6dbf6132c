# Bug 733: a repeated `attach` succeeds although its socket has been removed

Status: fixed.

## How it showed

A tester removed a reservation's socket, and repeated its `attach`. That exited 0, and nothing was at the path.

## Cause

The log named the same socket as before, so the node believed that it was listening there (`node/sockets.rs`).

## Fix

Whenever a node follows a reservation that hasn't changed, it makes the socket and its note again if nothing is at the path. If it can't, the command's outcome is unknown, as for a new socket. Any other file that has been put there is left alone, and isn't noticed.

## Cost

None.

## Tests

`a_repeated_attach_makes_a_removed_socket_again` fails without the fix. `a_socket_that_was_removed_is_made_again_with_its_note` checks the real socket. In the original case a client now connects.

## Attack

A tester removed an NBD socket under a client, and a vhost-user one under a paused guest, and repeated each `attach`. Both carried on. The new NBD socket had the right mode, and refused a second client.
With the whole folder gone the outcome was unknown, though the message blames nodes that don't answer. Once the folder was back, so were the socket and its note, which still kept the old process from a later reservation after a crash.
A missing folder at the source held up neither `migrate` nor a `detach` of either part. The commit only adds to the tests.
