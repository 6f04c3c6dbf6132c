# Bug 44: two full keepers and a dead gateway stop a disk, however much room the cluster has

Status: fixed.

## How it showed

Among twelve hosts, something else filled two drives. A disk whose log they kept wrote 12 MiB, to its other three keepers, and then its gateway died. Ten minutes later it could be neither opened nor deleted.

## Cause

A takeover had to commit the tail on three seats of the old set, even during a move. The full keepers refused it beyond their reserve of 1 MiB, and only a finished takeover could trim it.

The same stopped a disk with every keeper alive: writes that only one keeper had room for were inherited when the gateway restarted, and the others refused them for good.

## Fix

A takeover needs no room on any particular keeper. [`docs/log.md`](../../docs/internals/log.md#full-keepers) has the rules.

- It leaves out a record that too many trusted seats lack for it ever to have been committed (`Answers::rules_out_commit_of`).
- If it is stalled all the same, it **evacuates** the log (`crates/cluster/log/src/writer/room.rs`): a joint roster whose new set has room, can't be exchanged, and commits by itself once both sets have stored that roster.
- Inherited writes leave half of a keeper's reserve, so that it can still store that roster.

Moving a log off a full keeper while its writer lives wouldn't have done, since a drive can fill after the tail is written. What is left, where no three hosts have room, is [bug 165](165-no-room-for-inherited-tail.md).

## Cost

Format and protocol: a roster has `is_evacuating`, and a keeper's answer to a probe has its room. A fence that finds a keeper short of room waits for all that are up, or a second for one that has just died. An evacuation begins after a stall of a second.

## Tests

`full_keepers::a_disk_outlives_its_gateway_with_two_full_keepers_and_nine_hosts_that_have_room` is the original case, and was an expected failure. `a_tail_that_two_full_keepers_refuse_is_read_at_once_and_survives_two_more_losses` and
`writes_that_only_one_keeper_took_do_not_stop_the_next_takeover` are new.

The model has the scenarios `leave_out`, `three_evacuation`, `evacuation`, `three_evacuation_inherited` and `three_evacuation_race`. All are safe, and each of the six new rules has a counterexample without it.

## Attack

A review read both rules against the model, for keepers that have forgotten, weak takeovers, moves, late appends, salvage and old rosters, and their merge with the fixes of bugs 136 and 150. It found no way to lose a write.

`full_schedules::evacuations` strikes during an evacuation: the taker dies, a rival takes over, a keeper reboots, the power fails, or two nodes are emptied or rolled back. None of 72 seeds lost a saved write, but some stalled, which is [bug 220](220-evacuation-cannot-reseat.md).
Another test has the two keepers that shared the tail with the gateway forget it, and nothing is left out. Salvage was only read.

The three tests above fail with the fix taken out. The audit's `full` scenario passed twice each in the plain and reserved modes, and the fuzzers still compile.
