# Bug 4140: a busy device's requests fail as it grows

Status: fixed.

## How it showed

By reading Debian's 6.12.124 for [bug 4080](4080-resent-write-lands-on-a-later-one.md). It was then provoked on that kernel: 48 writes at once to a mapped disk of 4 I/Os a second, and a resize. No node died. 32 of the writes failed, in both of two tries, in spite of `--outage wait`.

## Cause

Growth sets time limits for a moment, because of [bug 3420](3420-node-dies-as-its-device-grows.md). With those, a request whose timer ends takes the connection with it. So the service first lengthened the timer from 2 s to 25 s, and took that write to `queue/io_timeout` to wait for the requests that had the short one.
That kernel freezes the queue for most files there, but not for this one. So a request that was over 2 s old ended the connection, while the resize held the lock that a reconnection needs.

## Fix

Growth waits for the open requests itself, with the freeze of bug 4080, before it sets the limits. The same steps then gave no error, in both of two tries.

`guests::devices::a_device_outlives_its_node_and_its_service_…` grows a disk that is held to a limit. That step can show this bug only with `KELPIE_GUEST_KERNEL=linux-image-6.12-cloud-amd64`.
