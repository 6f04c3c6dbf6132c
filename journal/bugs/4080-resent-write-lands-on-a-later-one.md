# Bug 4080: after its node's restart, a device's open write lands on top of a later one

Status: partly fixed.

Harm: data.

Known issue: If two writes to the same bytes of a mapped disk are both open when its node dies, the older can land last, even if the newer is then flushed. So can one that is made within moments of that death, or while `kelpie-devices` is down too. On kernels after 6.12, which are untested, so may any that is made before the node is back. That takes a program that writes there while the first is unanswered, as when it replaces one that was killed with io_uring writes under way. Unmap and map a raw device between its users. No test repeats it.

## How it showed

In an outside test, by asking what promise B2's "none that was sent before it lands on top of a later one" assumes. In a guest with a mapped disk:

1. Stop the node with SIGSTOP.
2. A process submits a direct write of `A` to block 0 by io_uring, and is killed. It is reaped at once, since the kernel doesn't wait for such writes.
3. Kill the node, and start it.
4. `dd` writes `B` to block 0 with `oflag=direct conv=fsync`, and succeeds.
5. Block 0 reads as `A`.

It did so in 3 tries of 3 on each of Linux 6.1.197 and 6.12.124. With SIGCONT for step 3, it read as `B` every time. That breaks B2, and through B1 also D4 and D14.

## Cause

A node opens an export only once the last connection's requests have ended, so nothing that was sent on that connection lands late. But the driver still has those requests, and sends each again when its 2 s timer next ends. A newer request has been waiting for the connection itself, and goes at once.
So the node gets the two in the wrong order, and nothing in them says so. This is from the driver's behaviour as [the journal](../block-devices.md#what-the-drivers-source-changed) has it, and wasn't traced.

Linux itself gives no order to two writes that are open together, so file systems and databases don't send such pairs. A dead process's write is the exception. On a local drive it lasts for milliseconds, and here for as long as the node is away.

## The fix

When the service hears that a connection has died, it has the kernel freeze the device's queue. New requests then wait until all open ones have been sent again and answered. It does so once more just before it hands over a connection, and checks in `/proc/PID/wchan` that the freeze has begun.

The freeze is a write of 1,000,000 to `queue/nr_requests`. Debian's 6.1.197 and 6.12.124 both freeze first and refuse the number afterwards, so nothing changes. A kernel that refused first would have the whole bug again, and the test would fail on it.

| From the source of those kernels | So |
|---|---|
| No signal ends the write before the device has a connection. A killed service with such a thread would keep its socket, and the next one could not start and reconnect | A child, `/bin/echo`, makes the write. It outlives the service, and the unit has `KillMode=process`, so that systemd doesn't wait for it |
| The write holds the queue's `sysfs_lock` | The service's writes to `io_timeout` are a child's too. **Anybody's read of a file in that device's `queue/` waits as well,** while the node is away and requests are open. That was seen with `cat` |
| Reconfiguring, opening and closing don't take that lock, and timers and replies work during a freeze | Reconnecting, failing and unmapping get through. Growth waits for the freeze, outside netlink's lock |

If the child can't be started, the service warns and reconnects all the same.

## What was tried

In emulated guests with one CPU, with the killed process's `A` open as the node died. The figures are how often `B` stayed.

| `B` is written | 6.1 | 6.12 |
|---|--:|--:|
| After a freeze by hand, with the old service | 2 of 2 | 2 of 2 |
| After the freeze and two kills of the service | 2 of 2 | 2 of 2 |
| After the start of a service that was down at the node's death | 2 of 2 | 2 of 2 |
| By the shell's next command after the kill, and found waiting at the freeze | 6 of 6 | 4 of 4 |
| The same, but found to have got in before the freeze | **0 of 8** | **0 of 10** |
| While the service is down too | **0 of 2** | **0 of 2** |
| Before the node's death, while it is stopped | **0 of 2** | 2 of 2 |

The steps at the top leave no pause before `B`, so they race with the freeze. They still gave `A` in 1 try of 3 on each kernel.

On each kernel, a frozen device came through a resize, and through a forced detach, which failed its requests and let it be unmapped. Under systemd 252 on 6.1, with the package's unit, a restart of the service during a freeze took 0.5 s. It came back from two kills too, and `B` stayed.

`guests::devices::a_device_outlives_its_node_and_its_service_…` has the fixed case, with and without restarts of the service. It passed on both kernels, and on 6.1 read the older write without the fix.

## What is left

Writes that are both in the kernel before the freeze have no order. If both were sent, their order was known only to the dead node and its socket. The driver sends them again by tag and timer, and a request says neither when it was made nor whether it is a repeat. So nothing at the node or the service can put them right. Only a change to the driver could, or a process on the data path that outlives the node.

So B2 is still broken. The fix first reworded it to leave these cases out, and we took that back.

By a second reading, kernels from about 6.18 refuse the number before they freeze, and so have the whole bug. A write to `io_timeout` would freeze those. No such kernel was tried.

Whatever is made after the reconnection waits for both, a flush or a read too. So the block no longer changes after `B` has been read back.

## The way round

The open write keeps the device open. So `unmap` is refused until that write has ended, and after an `unmap` and a `map` the block read as `B`. That was tried once, on 6.12.

## What was considered

None of these was built or tried.

| Way | Why not |
|---|---|
| A shorter timer | The newer write still goes first |
| The node holds a new connection's writes for 2 s | It then has both, and can't tell which is older |
| A child that is started beforehand, and waits for the word | It would shorten the race by one `exec`, and not end it, for a process and a descriptor for each device |
| A connection that only swallows the newer writes, so that they get a longer timer | Order would rest on timing, every restart would take seconds more, and two writes that were both sent would gain nothing |
| Failing the open requests | An error makes a file system read-only, which B2 is there to prevent |
| Passing all requests through a process that outlives the node, as a relay does | It would fix this for the node's death, and move it to that process's. It also puts customers' data through the service |
