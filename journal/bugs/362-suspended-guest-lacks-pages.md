# Bug 362: a guest that suspends during a migration, while its node is away, is served with stale memory

Status: fixed.

## How it showed

In a review of [bug 25](25-migration-forgets-reads.md)'s fix. A real guest read 32 MiB into its cache late in a migration. Its node was killed, and it suspended to RAM. It woke at the destination, where those cached bytes had the wrong checksum and its writes were served. Nothing was reported.

## Cause

QEMU dropped the log of written pages, as in bug 25, and there was no hand-over. But only a guest whose rings had been used needed one. Linux resets its device to suspend, and so wakes with unused rings, [just as a guest boots](205-reboot-does-not-end-a-loss.md#cause).

## Fix

Before the source's node first puts data in memory that QEMU is copying, it commits a record (`vhost/copying.rs`). From then on the disk's log **doubts** unused rings at every other node (`front/device.rs`).
A tethered QEMU that starts such rings is kept from running until the log has no doubt, and is reported as `stranded_at`. Linux starts its devices before it thaws its processes, so that comes in time. While there is a doubt, the tether outlasts the source's `detach`.

The doubt ends with a hand-over by the run that raised it, or by a later one whose pages were being logged when it stopped. Any other may have begun after the copy left. It also ends with an arrival, the destination's `detach`, the reservation, or a [cancellation](640-cancelled-migration-leaves-a-doubt.md) that the same run sees.
So a client that only boots at the destination is served as before, as R9 requires, unless QEMU was really copying a guest that read.

## Cost

- A guest's first read in each migration waits for one commit.
- If the source's host or QEMU dies in mid-migration, a VM that then *boots* at the destination can't be told from the copy. It is held and reported, and needs `attach --force`.
- A tethered QEMU's first start of unused rings waits for the disk's log, and so for an outage.
- Format and protocol: two more changes of a device, a field in a hand-over, and one in checkpoints.

A VM that is *saved* as it runs is [bug 25](25-migration-forgets-reads.md). An attack on this fix found that it doesn't hold a guest which has unbound its driver, and so runs before it starts its disk: [bug 550](550-unbound-guest-lacks-pages.md).

## Tests

`a_guest_that_suspends_and_leaves_while_its_node_is_away_is_not_served` was the expected failure, with a real guest. It now checks that the guest doesn't run and is reported, follows the advice, and checks what the guest had cached.
`a_guest_that_suspends_while_it_migrates_wakes_at_the_destination_with_all_that_it_read` is its control.

With the test driver, `a_guest_that_reads_and_resets_its_device_while_it_migrates_does_not_run_if_its_node_was_lost` and `a_migrating_guest_is_given_no_data_until_the_log_knows_and_is_answered_in_time` fail without the record.
The driver can now take a tether. `a_guest_that_may_lack_pages_is_held_after_its_source_is_detached_until_it_is_replaced` is in the simulator, and a unit test has each way in which a doubt ends or doesn't.

## Attack

A tester reran the case with a real guest under QEMU 7.2, once in each way. It was held and reported when the source's node was killed, stopped with SIGTERM, back only after the guest had suspended, or detached by force.
It woke with the right bytes when that node was back before it suspended, or never left. A guest that unbinds its driver was already known to get round the fix, and wasn't tried.

The cost is wider than is said above. A migration was cancelled in QEMU after the guest had read, and the source's node was restarted cleanly. The guest was later paused, its QEMU ended, and the source detached without `--force`.
A VM that then booted at the destination was held, in two runs of two, although nothing had died. Without the restart it booted. That is [bug 640](640-cancelled-migration-leaves-a-doubt.md).

The changed test, which was only read, is stricter: the guest may not run at all, where only its write had to fail. The changes to the test driver and the RAM disk loosen nothing.

A device with a bare name needs no record of a copy since [bug 670](670-bare-name-reads-fail-while-logged.md)'s fix. Another tester ran six trials of the audit after that, with the three scenarios whose reads it had failed, and all passed. A real QEMU still refused to save a VM with a bare name, whose guest read on.
