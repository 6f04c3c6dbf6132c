# Bug 54: a node's restart while a guest reboots hangs that guest for ever

Status: fixed.

With [the relay](../relay.md), QEMU sees no hang-up, and so never meets its fault.
Tests: `a_guest_that_reboots_while_its_node_is_away_gets_its_disk_back`, `a_vhost_guest_that_is_paused_while_its_node_restarts_is_served`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

A guest rebooted as its node was restarted, and hung in its firmware or kernel. QEMU said `running`, and a reset didn't help.
A migration whose destination's node restarted met the same fault, 13 times in 70: it completed, the guest ran there without its disk, and Kelpie reported nothing.

## Cause

On a hang-up QEMU 7.2 removes its socket's handlers, and puts them back only if the device was running (`vhost_user_async_close`). It still connects, but never repeats the handshake.
When it next started the device, the node hung up, since no features had been agreed.

## Fix

- A connection that doesn't begin with a handshake is taken to have had one (`vhost/handshake.rs`). Nothing has to be remembered: the protocol's features only say which messages may come. Each start is judged by the disk's log, as ever.
- A node that is told to stop first waits, for up to 10 s, until every device has started (`vhost/moving.rs`). So a clean restart during a reboot doesn't meet the fault at all.
- A QEMU that has been connected for 3 s with no handshake and no ring started is reported in the log and in `disk show` (`silent_at`; `vhost/session/silence.rs`). The advice is to pause and resume the VM, which makes QEMU start the device.
- Such a QEMU may send a log of pages for rings that the node never started. That log is forgotten when they are stopped, or [bug 26](26-reads-before-the-dirty-log.md) would be back.

## What is left

Nothing can give QEMU its handlers back, and it reads nothing from the node meanwhile. So a start that it makes with no node there is never repeated, and it misses every later restart.
By reading, such a QEMU also isn't told that its disk has grown, and aborts if a migration begins while its node is away. If it had never started the device, it no longer counts as new, and gets errors if the disk's last guest was at another node, which is [bug 732](732-first-start-after-a-restart.md).

Debian's QEMU 7.2.22 and 10.0.2 (from bookworm-backports) were each run with Kelpie, and with their own `qemu-storage-daemon`:

| The back end restarts while the device is stopped, and | 7.2, its daemon | 7.2, Kelpie | 10.0, its daemon | 10.0, Kelpie |
|---|---|---|---|---|
| is back before the guest starts it | hangs | served | served | served |
| is back only afterwards | hangs | hangs until paused and resumed | served | served |
| restarts again after a paused guest has been resumed | hung at the first | hangs until paused and resumed | served | not run |

## Cost

A clean stop takes 10 s longer if one of the node's VMs is paused. Format: a new record, and a new field in checkpoints and in `disk show`.

## Tests

`a_guest_that_is_rebooting_outlives_its_nodes_restart`, `a_node_sees_a_vhost_guests_reboot_through_before_it_stops` and `a_log_that_qemu_sent_for_rings_that_never_started_is_forgotten_when_they_stop` fail without the fix.
`a_vhost_guest_that_is_paused_while_its_node_restarts_is_served_or_else_reported` checks the report, follows its advice, and checks every file. Two tests of a bare name's migration went when that was [withdrawn](295-bare-name-blocks-migration.md).
`a_guest_that_reboots_while_its_node_is_away_gets_its_disk_back` is expected to fail.
In the original case, a clean restart just after the guest's reset, the guest now boots and finds its files.

## Attack

A review read the fix against QEMU 7.2's source, and found nothing. With each start QEMU sends its features, in-flight records and memory again, and its log of pages if it is migrating.
A connection without a handshake gains nothing over one with it: it meets the same check of its process, and the same judgement by the disk's log. It can't count as a new QEMU, unless its mark says so.
