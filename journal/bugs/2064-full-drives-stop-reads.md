# Bug 2064: on full drives, a guest with `--outage wait` can't read

Status: open.

Harm: stop.

Known issue: On full drives, a vhost-user guest's reads wait behind its own waiting writes, once there are some megabytes of those. They go on when room is made.

## How it showed

An outside test of the clients: with some tens of MiB of writes waiting, no read of a vhost-user guest was answered in 90 s.

## Cause

The waiting writes take all of the link's memory at the node, and the read is behind the next write in the stream.

## Fix

None yet. The relay could hold writes back and let reads pass, but the link's allowance shrinks to 64 KiB as other links fill, and the relay isn't told it. So it needs credits on the link, or a second link for reads.

## Tests

`a_read_passes_writes_that_wait_for_room` is expected to fail.
