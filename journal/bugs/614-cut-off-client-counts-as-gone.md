# Bug 614: an NBD client that is cut off behind waiting writes is taken to have left

Status: fixed.

## How it showed

A review of [bug 633](633-dead-waiting-client-keeps-its-disk.md)'s code found it by reading, and a test showed it. A client had more writes waiting than run at once, and its host went silent. When the keepalives gave up, the node noted that the client had left.
So by [bug 512](512-qemu-away-for-a-detach.md)'s rule a plain `detach` would leave no mark, and a later `migrate` would let that QEMU back in. That sequel wasn't run.

## Cause

Reading ahead took any error for the end of the stream. So did the look at a socket before a doubted write.

## Fix

Both report the socket's own error. Only an end of the stream, a reset or a broken pipe means that the client left, as on every other path.

## Cost

Such a node needs `--force` for its next `migrate`, as one whose idle client is cut off already did.

## Tests

`vanishing::a_stuck_client_whose_host_goes_silent_is_not_taken_to_have_left` failed without the fix to reading ahead. The second place has no test.

## Attack

A tester stalled real nodes' disks, and dropped all packets of 14 clients for 40 s. They were idle, midway through a write, or behind a few writes, many short or long ones, reads or flushes, under each outage policy. Then came a plain `detach`, and a plain `migrate` back.
All 14 were refused. The programs from before the fix let two through, with `--outage wait` and queues of short writes and of reads, so the missing mark is now shown too. Three more clients, under TLS, were also refused.
Clients that closed their sockets or disconnected needed no `--force`.

The look before a doubted write was only read. No existing test was changed.
