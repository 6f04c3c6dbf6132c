# Bug 3420: a node that dies just as its device grows gives that device errors

Status: open.

Harm: error.

Known issue: **Guests' requests.** On Linux 6.12, if a node dies, or holds a request for 25 s, just as the kernel resizes a mapped device, that device's requests fail after 25 s, even with `--outage wait`. The device then works again. Linux 6.1 isn't affected. Grow mapped disks while the cluster is healthy. No test repeats it.

## How it showed

By reading `drivers/block/nbd.c` of Debian's 6.12.124. `nbd_set_size` freezes the queue, and so waits for every request that is under way. It does that inside a generic netlink command, whose lock a reconnection needs too.
The moment lasts as long as those requests do, which is milliseconds unless the disk is held to a limit.

It was then provoked: 32 writes at once on a disk of 8 I/Os a second, a resize, and a kill of the node once the service's thread was seen in `nbd_genl_reconfigure`. The thread came out 26 s later, and the device was reconnected at once, with its new size. That breaks B2 and R10.

## What was considered

With no time limits, nothing would ever end that wait, and every generic netlink command on the host would hang until a reboot. So the service sets limits for that moment, and this is their price. That hang wasn't provoked.

| Other way | Why not |
|---|---|
| The `ioctl` that sets a size | The driver refuses it for a device that netlink made |
| A spare connection | The driver would use both, and an export has one |
| Growing only an idle device | A busy one would never grow, and a request can come after the look |
| Passing requests through the service for that moment | It would have to repeat them itself, and its own death would do the same harm |

A test needs the newer kernel, which the tests' guest doesn't have by default.
