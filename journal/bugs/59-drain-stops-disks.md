# Bug 59: `member drain` is accepted although it stops every disk

Status: fixed.

## How it showed

Of four hosts one was down. Draining a second exited 0, and a guest's write then failed after 25 s.

## Cause

The check counted hosts that are down, and nothing is placed on a draining node. So only two hosts took writes.

## Fix

A node that is up may be drained only if three other hosts that take data are up (`membership/src/draft.rs`).

## Cost

None. Such a drain has to wait for the other host's return.

## Tests

`a_drain_leaves_three_hosts_up_to_take_writes`, which fails without the fix. In the original case the command is now refused, and writes go on.

## Attack

A review read the rule for two drains at once, and for a node that is down. It ran nothing new, and found nothing.
