# Bug 641: a vhost-user guest that has lost cached writes is stranded by its second migration

Status: fixed.

## How it showed

The check of the promises found it, with a scripted front end. A guest lost cached writes in a crash, and got errors, also after it had migrated. When it migrated again, with every node up, the destination held it for ever, and `stranded_at` blamed a node that had been away.

## Cause

The disk's log refuses a guest that arrives with a loss, so it never names that device. Its node could therefore make no hand-over, and the next destination waited for one.

## Fix

When a refused device stops cleanly, its node commits its rings' digest, on the same terms as a hand-over: every request is answered, and QEMU has read the log of pages (`vhost/session/handover.rs`).
The log keeps that only beside a hand-over that records a loss. A guest that arrives with those rings runs, and gets errors (`front/device.rs`). The record lets nobody in, and ends no doubt.
After such a hand-over, a reset is refused for the loss at every node, so a guest that reboots on its way is passed on too.

## Cost

One more call when a refused device stops. Format and protocol: one more change of a device, and a field in checkpoints.

The log keeps only the latest such record. By reading, a second refused QEMU of the same disk that stops at the same moment can displace it, and the guest is then held as before.

## Tests

`a_guest_that_has_lost_writes_gets_errors_however_often_it_migrates` uses the test driver, and fails without the fix. It also checks that each destination waits until the log of pages has been read. A unit test has the log's rule.
`a_guest_that_has_lost_writes_gets_errors_if_it_reboots_between_migrations` fails without the rule for resets.

## Attack

A tester used a real QEMU 7.2 and Linux guest. Without the fix its second migration stranded it. With the fix it ran, and got errors, through six migrations, among them one back and one while paused, and a cancelled one.
It also did so after its destination had been restarted or killed, and after a reboot at its first node. No read succeeded after the loss.

- **A guest that reboots, or reloads its driver, after one migration was still stranded by the next,** in three runs of three. The log refused that reset as `DeviceReplaced`, so the device never counted as admitted, and `end_run` recorded nothing. The rule for resets was added for this.

With that rule, the same guest got errors through three migrations, with a reboot and a reload of its driver between them. Two refused QEMUs at once were not tried. No existing test was changed.

A tester then ran the committed rule with a real guest, twice, through eight migrations in all. Between them came reboots, reloads of its driver, a cancelled migration, and a kill and a restart of its node. It was never held, and every read failed, as it should.
By reading, a migration's old QEMU that is reset is now refused for the loss too, so it can be the second refused QEMU of the Cost. That wasn't tried.
