# Bug 615: failed tries at creating disks keep health from being ok

Status: fixed.

## How it showed

The swarm found it, in seed 3850 at 5b63c12. Three hosts lost 1% of their messages while guests created a disk about every second, and health wasn't seen `ok` for the 90 s after the voters were confirmed. No log was stuck.

## Cause

On three hosts one lost message fails a try at a creation, and the next try has another id. The first left its empty seats behind. They counted as waiting for some 9 s, until a keeper learned that the id was dead, and so one try's overlapped the next's.

## Fix

A creator that finds too few keepers withdraws its seats. A keeper drops one only if it is promised to that generation, and has no roster, mark or record. A try that fails later, or whose withdrawal is lost, is cleared up as before.

## Cost

Protocol: one more kind of dismissal.

## Tests

In `message_loss::failed_tries_at_creating_disks_do_not_keep_health_from_being_ok`, seats were waiting after 251 creations of 600 without the fix, and after 66 with it. It allows 150.
Any change to the messages changes what a seed does, so that seed's passing now shows nothing.

## Attack

A tester created 605 disks on three real nodes, amid reset connections, kills and pauses. Health was `ok` 5 s after the faults ended, and every disk read right after all three were killed.
On eight nodes, seven were lost, and two `accept-loss` commands raced while a newcomer's connections were reset. Four shards started again, once each ([bug 560](560-shard-with-no-keeper-left.md)). Every disk with a log was listed, and 48 new ones got no old id and outlasted a kill of all nodes.
Nothing was found. But a withdrawal isn't logged, so neither run shows that one happened, least of all for a shard, and there was no run without the fix. A first try of each ended without a verdict, because the rig made every kill count as a reboot.

By reading, a withdrawal can also drop the empty seat of a rival recreation, or of a move, once the creator's higher generation has fenced it. Its owner is then refused for a wrong seat, since a new seat has another tenure. So losing that promise lets nobody in. No existing test was changed.
