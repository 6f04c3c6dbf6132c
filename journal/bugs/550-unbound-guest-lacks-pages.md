# Bug 550: a guest that unbinds its driver during a migration, while its node is away, runs with stale memory

Status: fixed.

With [the relay](../relay.md), the log of pages outlives the node, and the guest arrives whole.
Tests: `a_guest_that_unbinds_its_driver_and_leaves_while_its_node_is_away_has_all_that_it_read`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

An attack on [bug 362](362-suspended-guest-lacks-pages.md)'s fix found it. Late in a migration, a real guest read 4 MiB with `O_DIRECT` into a buffer that QEMU had already sent. Its node was killed, and it unbound `virtio_blk`.
It ran at the destination, where the buffer had the wrong checksum, and nothing was reported. The same happened if the node was back before the migration ended. Without the kill the checksum was right.

## Cause

QEMU drops the log of written pages on a hang-up ([bug 25](25-migration-forgets-reads.md)). Both remedies need the device to be started again: the source's node to mark all memory, and the destination's to hold back an answer.
A guest without its driver starts nothing, and QEMU runs it without a word to the node.

## Fix

Only the end of it is fixed. The node of a tethered QEMU asks the disk's log each second whether a guest can still be expected (`vhost/session/tethering.rs`). It can't if its pages are in doubt, and the source has been detached without a hand-over.
After three such answers, the node blocks that QEMU's main loop with half a notice, and reports it as `stranded_at`. The real guest above then answered no more. One that arrived paused, and is still so, never runs.

Until then the guest runs. So does one that was saved, since that has no source to detach.

## What was tried

**Answering a read only once QEMU has taken its pages from the log.** A guest would then rely on no page that a hang-up can lose. It was built, and run with a real guest.
But QEMU reads the log only between its passes over memory, and the node can't make it do so sooner. One read of 4 KiB took 20.6 s in place of 24 ms, with 256 MiB of memory sent at 5 MiB/s, and at 100 kB/s it had no answer after three minutes.
Every migration of a large VM would stop its reads for longer than the 30 s of promise S6, with no fault at all, so it was taken out before it had been shown to cure the bug.

Three more were only thought through:

- Refusing incoming state after `attach --force` doesn't reach this. The migration has no such `attach`, and a guest without its driver brings no state and asks nothing that could be refused.
- Blocking the destination as soon as the source's node is silent would narrow the window, but a guest can leave before that is noticed. To close it, QEMU's main loop would have to be let on one turn at a time, each on the source's word, which rests on the order in which it handles its events.
- A tether at the source would keep QEMU from dropping the log, but it would never reconnect. Any crash of that node in a migration would then lose the VM.

## Cost

- A tethered QEMU's node makes one more call a second. Protocol: one more change of a device, which is never logged.
- A VM that is about to *boot* at such a destination was held already, and is now blocked a little sooner.
- A hand-over that is over 2 s later than its source's `detach` comes too late for a guest that is paused at the destination.

## Tests

`a_guest_that_has_left_without_its_driver_or_its_pages_is_blocked_once_its_source_is_detached` has a real guest, fails without the fix, and follows the advice. A unit test has the log's rule.
`a_guest_that_unbinds_its_driver_and_leaves_while_its_node_is_away_does_not_run` is expected to fail. In both the guest arrives paused, and is judged by QEMU's answer to `cont`, since one that lacks pages may crash.

## Attack

A tester ran a real guest under QEMU 7.2, once in each way. It read, lost its node and unloaded its driver, and the node was back before the migration ended. It ran at the destination, as is said above, and last answered under 3 s after an unforced `detach` of its source.
It was reported, even if the source was given a part again at once. With its node up throughout, a guest that unloaded its driver, and one that arrived paused, were not blocked in the 6 s after that `detach`, and then read the right bytes.

Nothing new was found. KVM wasn't tried, nor a second disk with a thread of its own, either of which may let a guest do more while QEMU's main loop is blocked. The tests were only read: the driver's expected failure gave way to a real guest's, and none was loosened.
