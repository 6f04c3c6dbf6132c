# Bug 2602: during the upgrade, an emptied founder keeps members of 0.2.0 from starting

Status: fixed.

## How it showed

In an outside test of upgrades. Five nodes at format 10 were stopped. The one on 0.3.0 lost its folder, and started first with a leftover `--bootstrap`. Each of the others then exited as "too old", in 184 restarts (5 runs of 5).

## Cause

The mistaken cluster had the newest format. So its founder and the real members refused each other's messages unread, and the founder never learnt that it should give way.

## Fix

A cluster that has never had three hosts names no format in its greetings, or in its answers to another cluster's nodes. Those messages are alike in every format. A newcomer that lacks the format is still told so.

Keeping a new cluster at format 10 until it has three hosts was only thought through: every new cluster would then go through an upgrade. The founder's folder still has format 11 afterwards, so it must be emptied to go back to 0.2.0.

## Tests

`an_emptied_founder_on_the_new_release_keeps_no_old_member_from_starting` fails without the fix. `a_new_cluster_tells_a_newcomer_that_is_too_old_so` guards the refusal.
