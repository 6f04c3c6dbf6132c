# Bug 4080: after its node's restart, a device's open write lands on top of a later one

Status: open.

Harm: data.

Known issue: If a mapped disk's node dies, a write that was open then can land seconds after the node's return, on top of a later write to the same bytes, even a flushed one. That takes a program that writes there while the first is unanswered, as when it replaces one that was killed with io_uring writes under way. Unmap and map a raw device between its users. No test repeats it.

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

## The way round

The open write keeps the device open. So `unmap` is refused until that write has ended, and after an `unmap` and a `map` the block read as `B`. That was tried once, on 6.12.

## What was considered

None of these was built.

| Way | Why not |
|---|---|
| A shorter timer | The newer write still goes first |
| The node holds a new connection's writes for 2 s | It then has both, and can't tell which is older |
| Failing the open requests | An error makes a file system read-only, which B2 is there to prevent |
| Passing all requests through a process that outlives the node, as a relay does | It would fix this for the node's death, and move it to that process's. It also puts customers' data through the service |
