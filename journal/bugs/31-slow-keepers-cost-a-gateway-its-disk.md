# Bug 31: a healthy gateway loses a bare-name disk when other nodes are slow

Status: fixed.

## How it showed

Three keepers were paused for a second or two at a time, and another node kept asking for the disks. Their gateway was never paused or cut off, yet lost up to 11 of 12, and their clients got errors.
One pause of the keepers for 7 to 9 s could do it too.

## Cause

A node that has a disk's log invites the gateway to reclaim it before it attaches the disk. A gateway that hadn't got the log back in 0.6 s, or 2 s if it had been taken by surprise, counted as cut off.
But a takeover needs several round trips and syncs at the keepers, so that measured the keepers as much as the gateway. Likewise a node that was itself paused while it asked took the gateway for silent.

## Fix

In `gateway/disk/handover.rs`:

- While it tries for the log, the gateway also calls its keepers directly, which they answer from memory. If most answer and it has a client, the newcomer is refused, however long the takeover then takes.
- If they don't, that counts only if the asking node's own confirming rounds, which it makes all the while, each took at most a third of the time that the gateway was given. Otherwise the time is doubled, up to 10 s, and it asks again.
- Silence counts only if the asking node didn't stand still for half a second meanwhile.
- And only if the keepers then answer the asking node three times running before the gateway answers a ping.

A gateway that is dead, paused or cut off while the keepers are well loses its disk as soon as it did.

## Cost

`Reclaim` carries the time, and has three answers. A cut-off gateway's disk moves later if the keepers take over 200 ms to answer, and not at all while they take over 3 s.

## Tests

`a_gateway_that_is_back_in_time_keeps_its_disk_even_if_its_keepers_then_pause`, in the simulator, fails without the first rule, and without the second.
`a_gateway_that_answers_in_time_keeps_its_disk_from_a_rival_that_stands_still` fails without the third, and `a_gateway_that_is_down_for_its_drive_keeps_its_disk_from_a_rival_whose_calls_are_slow` without the fourth.
`a_gateway_keeps_its_disk_while_most_of_its_keepers_stutter` and `a_gateway_keeps_its_disk_while_its_rival_stutters` strike at random, and seldom meet the bug.
The original case now refuses the rival 583 times in a minute, and takes no disk.
The tests of the five seconds in `failover.rs` are unchanged.

## Attack

A review gave either node 40 to 400 ms of delay each way. A slow rival took the disk of a gateway that was marked down for its drive, since that gets 0.2 s to answer. The fourth rule mends that, though such a rival can still interrupt the gateway, and mostly
times out instead of being refused. A slow gateway lost its disk too: [bug 117](117-late-answers-pass-for-silence.md).

`a_gateway_keeps_its_disk_when_its_keepers_come_back_with_slow_drives` had been removed after a failure at seed 27. It is back with the same limits. Since [bug 48](48-slow-keeper.md)'s fix it passed seeds 0 to 39, with the gateway at either node.
