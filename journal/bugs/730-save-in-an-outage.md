# Bug 730: a vhost-user VM that is saved during an outage can't be restored

Status: fixed.

A stop needs no record: [the relay](../relay.md) stamps the rings with what it knows already.
Tests: `a_guest_that_is_saved_in_an_outage_is_restored_after_its_node_has_stopped`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

A tester paused and saved an idle VM under QEMU 7.2, as `virsh save` does, while its node was cut off for 35 s. Once health was `ok` again, the restored VM was held and reported as `stranded_at`. After a cut of 10 s it ran.
A migration that ended in such a cut left its guest running at neither end, once the source's QEMU had quit. So it went, with no fault, for a VM that was saved on the last of five hosts to be shut down. No data on the disk is lost or wrong.

## Cause

Once QEMU had gone, its node tried to commit the hand-over for only 25 s more, and then dropped it without a word (`vhost/session/handover.rs`).

## Fix

The node keeps trying until the log answers. A late hand-over is as safe as a delayed one: it names its run, and counts only if no device has started since.
It is still given up after 25 s if the node is stopping, or if it holds the disk open, which would keep the next client out. Either is now logged, except where the node is stopped only after QEMU has gone.

A run that the log was never asked about makes no hand-over, even if QEMU has forged its mark. Otherwise a QEMU could pile up records for as long as an outage lasts.

## What is left

The record is only in the node's memory. To outlast a stop it would have to be noted on a drive, and committed by the next process before any new start of a device. That wasn't tried.
A hand-over that still needs the disk, to save cached writes or because its run has yet to be let in, would have to hold it for the whole outage. A VM that boots meanwhile could then be refused, and get only errors.
A guest that has just booted counts as having unsaved writes until the node's first flush, which is within a second, even on a `writethrough` disk.

## Cost

A small task for each guest that left in an outage, until that ends. If it was migrating, a clean stop of its node takes 10 s longer meanwhile.

## Tests

`a_guest_that_leaves_in_a_long_outage_is_handed_over_once_that_has_ended` fails without the fix. `a_hand_over_that_comes_late_does_not_count_once_another_guest_has_run` holds the other side. The forged mark has no test.
`a_guest_that_is_saved_in_an_outage_is_restored_after_its_node_has_stopped` is expected to fail.
In the original cases, the saved VM now runs and reads its data. The one that was saved at the shutdown is still held. So is the migrated one, whose node was cut off within a second of its boot. With the cut 2 s later, it runs.

## Attack

A tester saved or migrated six real guests under QEMU 7.2 while their node was cut off, and ended the cut over a minute after their QEMUs had quit. No late hand-over did harm that a prompt one wouldn't.
A saved VM ran, and was held when it was restored again. So ran one that was restored at another node during the cut, after `attach --force`, and a migration's destination whose source had been detached by force.
A saved state was held once another guest had booted during the cut, at the same node or another, and the cached writes of the guest at the other node were kept. In another run, a guest that was saved with unsaved writes was held.
A saved VM was restored over what an NBD client had written meanwhile, as it is without a cut: only a vhost-user guest voids a hand-over. The waiting node used about 1% of a core, and stopped in 0.3 s, or 10.4 s if a guest had been migrating.

**A stop that comes after QEMU has gone drops the hand-over without a warning**, in two runs of two, although the fix is said to log that. The node looks only once at whether it is stopping, as the session ends. That is no worse than before.
The commit changed no existing test.
