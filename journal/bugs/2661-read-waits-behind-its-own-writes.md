# Bug 2661: on full drives, a read waits behind its connection's writes to other blocks

Status: open.

Harm: stop.

Known issue: **Full drives.** While drives are full and over 8 MiB of a client's writes wait for room, its reads wait too: for about 25 s, or over NBD with `--outage wait` until there is room. Make room. Only vhost-user with `--outage wait` lets such reads pass.

## How it showed

An outside test of recorded requests had 12 writes of 1 MiB waiting, and read a block that nobody wrote. Under `--outage wait`, qemu-io had no answer in 60 s. Under `fail` it waited 25 s, as did a vhost-user client. With three writes it waited 0.3 s. That breaks S18.
A later one, by a model, repeated it on 0.4.0 in 4 runs of 4. With `--outage wait` a read behind 12 MiB of writes had no answer in 35 s, and one behind 2 MiB passed.

## Cause

The waiting writes have all of the connection's memory, and the read is behind the next write in the stream.

## Why it stays

To reach the read, the node must keep, fail or drop every write before it.

| | |
|---|---|
| Keep them | NBD doesn't bound a queue, memory is bounded, and the drives are full. And QEMU sends no read while 16 requests wait. |
| Fail them | `--outage wait` forbids that, and so does `fail` before 25 s. |
| Drop them, as for [bug 2064](2064-full-drives-stop-reads.md) | Only a relay is sure to send them again. Its clocks begin again with each link, so under `fail` a dropped write would be answered after up to 50 s. |

So over NBD with `--outage wait` there is no whole fix. Serving reads out of the queue that is read ahead would help shorter queues. That wasn't built.

## Tests

`outages::a_read_passes_many_writes_that_wait_for_room`, in the NBD crate, is expected to fail. Its control has three writes.
