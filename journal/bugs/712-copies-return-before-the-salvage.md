# Bug 712: lost hosts or drives that come back before `accept-loss` destroy the data that had survived

Status: fixed.

## How it showed

A tester had three of a disk's keepers save and write back 16 blocks while the other hosts were down, and then lost those three. They were removed and rejoined, or one's drive was added to a survivor, and only then was the loss accepted.
All 16 blocks gave errors for good. In the other order they read as their older contents.

## Cause

Screening ([bug 18](18-returning-hosts-replace-blocks.md)) and the refusal of strays ([bug 500](500-stray-drive-after-a-salvage.md)) went by salvages that had happened. With none yet, the copies were served, and recovery merged the lost records' blocks over those that the later salvage went back to.

## Fix

Copies that another node had are held back while the log of any of their disks may need a salvage, which is when three of its keepers are lost or silent. The keepers are asked, so no timer decides it.

- A node that rejoins waits for that before it screens. A new node's used drives may open only after its screening, and then the next rule holds them back.
- A drive's label names the node that last served it. If that is another node, and isn't up, the drive isn't served meanwhile, also after a restart. Then it is served if the keepers have returned, and is a stray if the loss was accepted.

`status` and `drive list` say what they wait for. A drive from a node that is up is served as before: its copies were in service anyway, and holding it back would make a stray of it.
What survivors have stored themselves, or were given before the third keeper fell silent, is [bug 662](662-survivors-spread-lost-blocks.md).

## Cost

Availability: such a node or drive serves no copy of any disk while one of its disks has three keepers away. It goes on by itself when they return. Each asks once for every disk's log.
Format: a field in a drive's label, within the folder format that had been raised already.

## Tests

In `salvage/early_returns.rs`: hosts that rejoin, a new node with a lost host's drive, and a drive that is added, each before the loss is accepted; and a drive that is served once the keepers return.
The tests of bugs 500 and 662 gave a survivor the lost records' blocks by adding a lost host's drive. They now give that drive a survivor's label first.

## Attack

A tester reran the original case on real processes, with the rejoin first, with unmounted folders, and with `accept-loss` first. All 16 blocks read as their older contents each time, as they did when a drive was added first and at most one of the lost hosts was a voter.

**The bug is still there in two ways.** Each lost all 16 blocks, in every run:

- Three of the lost hosts are voters, as in any cluster of five. No epoch can then say that they are down, so their drives pass for those of nodes that are up, and `drive add` serves them. That was run twice with five hosts and twice with eight. In the other order 15 blocks read well.
- The rejoining hosts don't hear the two surviving keepers for their first 12 s. No roster is heard and no member is down, which passes for a disk without a log. That was run twice.

**A copy of a deleted disk can hold a node or a drive back**, though no log is stopped. One host was off in maintenance, two others died and were removed in turn, and a disk was deleted. One of the two then rejoined and served nothing, and the other's drive stayed `missing`, until the first host was back.
A deleted disk has no roster, and removed hosts count as lost until an all-clear, which doesn't come while a host is down. The messages advise `accept-loss`, which would give up the healthy host. Reads stayed right, so this is milder than the bug.
Without the deletion, or before the fix, the node rejoined at once. If health had been `ok` since the removals, a rejoin and a moved drive both went through with two hosts down.

The two changed tests keep all their assertions. They no longer add an unaltered drive of a lost host, which the new tests do.

## After the attack

All three were then fixed (`node/holder_thread.rs`, `log/salvage.rs`). A drive's former node counts as a survivor only if it answers. A log's silent homes count as away, whatever the epoch says. And a disk that the catalog calls dead holds nothing back.
Their tests are `a_dead_voters_drive_is_held_back_although_no_epoch_can_say_that_it_is_down`, `hosts_that_rejoin_out_of_reach_of_the_last_keepers_destroy_no_block` and `a_deleted_disks_copies_hold_no_drive_back_while_a_host_is_away`.

`a_drive_that_was_held_back_is_served_once_a_keeper_returns` wanted the drive served at the first `ok`. Nothing promises that: health doesn't count on a drive that has never served, and it is tried every 5 s.
The test had passed by the phase of that timer, which the new questions shifted. It then allowed 10 s, and still read every slot.

## Attack on the second fix

A tester reran the first attack's cases on real processes, and none showed its fault. A dead voter's drive was held back, twice with five hosts and twice with eight, and so were hosts that rejoined without hearing the last keepers, twice.
The original case was run five times, and once with a minority of voters lost. In each run at least 14 of 16 blocks read as their older contents. In the ten runs that had noted the holders beforehand or lost nothing, a block failed only if all three of its holders were lost. Two other runs lost one block and two.
With a host in maintenance and a disk deleted, the rejoin and the moved drive both went through at once. Reading the code found no way for the catalog to call a disk dead whose copies are still needed.

Another tester checked the tests. Each of the three new ones fails when its own part of the fix is taken out, and only then.

The old `a_drive_that_was_held_back_is_served_once_a_keeper_returns` was indeed wrong: without those three parts it failed too, for six of ten moments at which the keepers might return. With them the drive was served at most 3.1 s after the first `ok`, so 10 s was more than it needed.
It now has four such moments, the old one among them, allows the 5 s between two tries, and checks that the first `ok` already has three copies of everything.
