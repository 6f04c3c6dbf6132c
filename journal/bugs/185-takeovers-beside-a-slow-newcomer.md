# Bug 185: after two folders are lost, takeovers beside a slow drive can go on failing

Status: fixed.

## How it showed

In several seeds of a swarm with slow syncs, of 2.2 and 3.8 s. After five minutes, 5 to 10 of the catalog's 16 shards still had no owner. `status` said so.

## Cause

The sets had one seat left, so each takeover had to install the log on the slow node before START could commit. A step's limit of 4 s grew only with the drives of the roster's nodes, and no roster names a newcomer until it has been installed.
An adoption begins with a look that waits for the same drive, so an install is likely to come just as another sync has begun, and to take two. That also explains why the next tries were seen to fence one another.

## Fix

A step's limit grows with the drives of the nodes that the writer has invited, too (`Shared::within`).

## Cost

None.

## Tests

`slow_keepers::sets_that_have_lost_two_seats_are_rebuilt_onto_a_slow_newcomer` was expected to fail, and passes. It has a control.

## Attack

A review let these cases back into the swarm, which had left them out, and ran the 256 seeds with `--chores` that CI runs on 32 cores. All passed.
