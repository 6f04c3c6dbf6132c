# Bug 2064: on full drives, a guest with `--outage wait` can't read

Status: fixed.

## How it showed

An outside test of the clients: with some tens of MiB of writes waiting, no read of a vhost-user guest was answered in 90 s.

## Cause

The waiting writes take all of the link's memory at the node, and the read is behind the next write in the stream.

## Fix

A relay sends again whatever is unanswered when its link closes. So once a link has been stuck for a second on a disk that lacks room, the node drops every further change unanswered, and serves reads (`nbd/bypass.rs`). When the writes that had begun have ended, it closes the link.
To the disk that is a link which broke early, so the order of writes is kept as it is then. It needs nothing new of a relay, and those of 0.2.0 may run for as long as their VMs.

Credits on the link, or a second link for reads, would have helped only new relays.

## Cost

The dropped writes are sent twice. A trim still waits behind them. Plain NBD clients aren't served so, since not all of them repeat requests: with `--outage wait` their reads wait behind their own queue.

## Tests

`a_read_passes_writes_that_wait_for_room` was an expected failure; its disk now also says that it lacks space. `writes_that_reads_have_passed_land_in_order_once_there_is_room` is new.
