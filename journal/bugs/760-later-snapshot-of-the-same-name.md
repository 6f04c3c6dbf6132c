# Bug 760: after its node's restart, a vhost-user guest reads a later snapshot of the same name

Status: fixed.

## How it showed

A tester gave a real guest a snapshot under QEMU 7.2, deleted that, and took another with the same name. After a clean restart of its node, the running guest read the new one, with no error.

## Cause

A disk's log tells a returning device from a stranger. A snapshot has no log, so every device that resumed was let in, and the name was opened afresh (`vhost/attachment.rs`).

## Fix

Before a device is first served, its snapshot's id goes into the mark that QEMU keeps (`vhost/mark.rs`). The id is made of the disk's id and the snapshot's position. A device whose mark has another gets only errors, until its guest resets it.
A reset blanks the mark, which leaves [bug 763](763-suspended-guest-under-a-bare-name.md).

## Cost

The mark keeps its size, since the id takes the place of the device's, which a snapshot never used. A salvage that moves a snapshot in its log gives it a new id, so its guest gets errors after its node's next restart.

## Tests

`a_guest_gets_its_own_snapshot_after_a_restart_and_never_a_later_one_of_that_name` fails without the fix. `a_snapshots_id_is_the_same_at_every_node_and_differs_from_its_namesakes` checks the real ids.
In the original case the guest now gets an error.

## Attack

A tester ran the fix on five real nodes, with real guests under QEMU 7.2. Verdict: **keep**. Each variant ran once with a clean stop of the node, and once with a kill.

The guest got only errors when its snapshot was replaced while it ran, while it was paused, after it had rebooted, with a clone keeping the old one, with the whole disk replaced, or only after the node was back. Before the fix each of these read the later snapshot.
The errors outlasted a pause. For the guests that hadn't been paused across a restart they outlasted another restart too, and a reboot gave each the new snapshot, which it then kept through a restart.

A guest kept its own snapshot when the disk was rolled back, resized or flattened, and when a sibling came and went. So did a Linux guest through six restarts, and a guest whose node was upgraded to the fix under it.
Salvages and suspended guests weren't tried.
