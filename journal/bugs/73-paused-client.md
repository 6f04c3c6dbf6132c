# Bug 73: a gateway hangs up on a live client that is paused for 30 s, and gives its disk away

Status: fixed.

## How it showed

`qemu-io` was stopped with a few MiB of replies unread. Its host answered every probe. After 30 s the node closed the connection, and gave the disk to a second client.

## Cause

`TCP_USER_TIMEOUT` also expires when a window has been shut for that long, whether or not its probes are answered.

## Fix

That option is gone. Keepalives end an idle connection after 30 s, as before. `nbd/silence.rs` watches the others, and closes one whose host has answered no probe for 30 s, or acknowledged none of the data that was sent again for that long.

## Cost

Each TCP connection makes two system calls a second. Before Linux 6.15 the gaps between the probes of a shut window can't be capped, and grow to two minutes. There, a host that vanishes after its client has been paused for long keeps its disk for up to four minutes.

## Tests

`a_paused_client_keeps_its_disk_and_one_whose_host_is_silent_for_30_seconds_loses_it` failed without the fix. It also has hosts that vanish while idle, with a shut window, and with data in flight. In the original case the client now keeps its disk, and gets no error.

## Attack

A review read the watch on silent hosts, and found nothing. Nothing was run.
