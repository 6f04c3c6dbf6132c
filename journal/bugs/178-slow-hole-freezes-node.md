# Bug 178: a compromised QEMU freezes its node by punching a hole in its guest's memory

Status: fixed.

Only [the relay](../relay.md) touches the guest's memory, so a slow hole holds up only that VM's own disk.
Tests: `a_hole_that_is_slow_to_be_punched_does_not_stop_the_node`, unchanged but that the neighbour now reads, since its flush would never reach the node.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

In a review of [bug 114](114-huge-pages-refused.md)'s fix, on real nodes. A client freed the 1 GiB that it had shared, and a neighbour waited 0.14 s.
It then freed 256 MiB from a process of the lowest priority, on a CPU that two more of its own kept busy for 20 s. The neighbour waited 19.95 s. None of that needs a privilege.

## Cause

While a hole is being punched in a file on tmpfs, whoever touches a page in it waits until all of it is done. The node touches rings and buffers on the thread that serves every guest.
QEMU's seals don't forbid holes, since its balloon makes them, so this is older than that fix.

## What was tried

Other ways to reach the memory were timed during a punch. A page that was locked with `mlock` waited just as long, and so did `pwrite`. tmpfs refuses `RWF_NOWAIT`. Only `pread` didn't wait, and the node must write too.

A thread for each guest was then built, in about 120 lines. The whole session ran there, on a runtime of its own, and sent each call on its disk to the node's thread through a channel.
That cures it: the neighbour in this bug's test was no longer held up. But it failed 17 of the other 68 vhost-user tests that need no real guest, so it was taken out again.

- Three tests of hostile clients had their next connection cut, seemingly because a session now ends some time after its hang-up.
- One found that a long request no longer gave way between its pieces, as the node's thread counts that.
- The other thirteen run on a paused clock, which a second runtime doesn't share. They hold the time limits of requests and the rules for a hand-over, which would have been left unchecked.

It was also incomplete. The budget for all guests' requests and the count of guests that a stop waits for belong to the node's thread, and a disk's size and limits reached the session only with an answer. Each request crosses threads twice, which wasn't timed.
A fix should keep the session where it is, and move only the accesses to the rings, records, log and data.

## Cost

None.

## Tests

`a_hole_that_is_slow_to_be_punched_does_not_stop_the_node` is expected to fail.
