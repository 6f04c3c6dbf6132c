# Bug 178: a compromised QEMU freezes its node by punching a hole in its guest's memory

Status: open.

Known issue: A compromised QEMU that uses vhost-user can freeze its node, and so the other guests there, by freeing its guest's memory slowly. It held one for 20 s, and chooses the time. Give VMs whose QEMU may be attacked NBD.

## How it showed

In a review of [bug 114](114-huge-pages-refused.md)'s fix, on real nodes. A client freed the 1 GiB that it had shared, and a neighbour waited 0.14 s.
It then freed 256 MiB from a process of the lowest priority, on a CPU that two more of its own kept busy for 20 s. The neighbour waited 19.95 s. None of that needs a privilege.

## Cause

While a hole is being punched in a file on tmpfs, whoever touches a page in it waits until all of it is done. The node touches rings and buffers on the thread that serves every guest.
QEMU's seals don't forbid holes, since its balloon makes them, so this is older than that fix.

## What was tried

Other ways to reach the memory were timed during a punch. A page that was locked with `mlock` waited just as long, and so did `pwrite`. tmpfs refuses `RWF_NOWAIT`. Only `pread` didn't wait, and the node must write too.

It would take a thread for each guest, through which every access to its rings and data went, as the rest of bug 114 would. That wasn't built.

## Cost

None.

## Tests

`a_hole_that_is_slow_to_be_punched_does_not_stop_the_node` is expected to fail.
