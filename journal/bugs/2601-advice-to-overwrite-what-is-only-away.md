# Bug 2601: `status` says to overwrite data that is on hosts which are merely off

Status: fixed.

## How it showed

In an outside test of advice. Three hosts of ten were stopped, and went `out` before they were repaired. `check` named bytes as lost, and `status` said to overwrite or delete them. After following that and starting the hosts, 395 of 400 blocks read back. That breaks D20.

## Cause

Nodes that are `out` are left out of the judgement of a loss, so that it can end. The reports then took that for a loss for good.

## Fix

While a member that went out is still among the epoch's losses, `status` says to bring it back or remove it, and `check` names no bytes. An outside test of that fix got the old advice after `dismiss-loss`, whose all-clear empties the list. So from a dismissal on, every member that is `out` counts.

The cost is that an operator must remove dead hosts before learning which bytes are gone. After a dismissal that goes for any host that is `out`, even one that never had those bytes.

## Tests

`advice::seeing_to_hosts_that_went_out_with_the_last_copies` takes both ways out, and fails without the fix.
`patches::a_stand_in_serves_what_it_was_sent_and_that_gets_three_copies_again` required the bytes to be named while their hosts were out. It now requires that once they are removed, and runs the rest both ways.
