# Bug 35: a guest with a snapshot attached freezes its node

Status: fixed.

## How it showed

A vhost-user guest read all of a sparse snapshot in one request, whose descriptors all named the same memory. That held the node's thread for up to 33 s, and neighbours got I/O errors.

## Cause

The loop over a request's pieces relied on each piece to wait for something. A snapshot's holes wait for nothing.

## Fix

A read or write gives way to the thread's other work between its pieces of 1 MiB (`vhost/request.rs`).

## Cost

One more turn of the event loop for each further MiB of a request.

## Tests

`a_request_as_long_as_its_disk_lets_other_work_in_between_its_pieces` failed without the fix. In the original case the neighbour now gets no error and no long wait.

## Attack

A review saw no way round the rule in the session's loop, which bounds the work of each turn. Nothing new was run.
