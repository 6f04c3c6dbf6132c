# Bug 326: a node whose front end fails exits without saving cached writes

Status: fixed.

## How it showed

By reading, and then on real processes, with the kernel made to fail the read by which a node follows its vhost folder. The node exited at once, while a reserved `writeback` disk had an answered write in its memory alone.
It is unlikely: errors in accepting a client are retried, so it takes something like a kernel that can't add to an epoll set.

## Cause

`serve_guests` returned the error, which skipped the dismissal of the other guests and `Node::shutdown`.

## Fix

A failure now ends serving as a SIGTERM does. The node reports it, and exits 1, after the writes are saved.

## Cost

Such a node waits for its keepers, as in [bug 141](141-sigterm-without-keepers.md).

## Tests

`a_node_whose_front_end_fails_saves_cached_writes_before_it_exits` fails without the fix.

## Attack

A review read the change and ran its test. It found nothing.
