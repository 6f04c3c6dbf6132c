# Bug 177: a compromised QEMU keeps every other vhost-user guest of its node from starting its disk

Status: fixed.

## How it showed

In a review of [bug 108](108-lingering-descriptor.md)'s fix. A client of a VM's own socket asked for in-flight records 250 times, read no answer, had the node hang up, and kept its socket.
After 90 such connections, which took 14 s, the node could give another VM no records: "Too many references". That VM could not have booted or rebooted until the client let go.
The node was not root, and could open 16,384 files. With the package's limit it would take about 4,000 connections.

## Cause

Each answer carries a descriptor. Linux lets a user have only as many sent and unread as it may open, over all its sockets, and they stay in a client's socket after the node has closed its own.

## Fix

A connection's thread ends only once its client has read all that it was sent, or has closed its end (`vhost/control.rs`). The socket already took nobody until that thread had ended. So a VM has at most one socket's buffer of them for each disk.

## Cost

A QEMU that is frozen with an answer unread, and that the node has hung up on, keeps its socket from the next until it runs or dies, or `disk detach` and `disk attach` make the socket anew.

## Tests

`a_socket_takes_no_more_clients_while_the_last_one_leaves_descriptors_unread`, which failed without the fix. In the original case the client's second connection now waits, and the other VM gets its records.

## Attack

A review showed that the socket for notices got round the wait, which is [bug 250](250-unread-tethers-pile-up.md).
