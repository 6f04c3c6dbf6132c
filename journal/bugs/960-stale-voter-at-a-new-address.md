# Bug 960: a voter that went back to before the era, and then moved, was never found

Status: fixed.

## How it showed

`kelpie-sim --chores --seed 164` at 20f80093. Two of four voters went back to backups from before a power cut, and one of them then changed its address. The cluster waited for that one for ever, and never asked for `confirm-voter`. No data was at stake.

## Cause

A member's new address is believed only if the caller's epoch is as new as its entry, so that a late call can't undo a move. Such a node used to catch up first. One that waits for an era can't, until the others have reached it.

## Fix

A caller that says it is waiting for an era is believed too. A wrong address costs only time, since votes go by incarnation.

## Tests

That seed passes with the fix. `a_voter_that_went_back_to_before_the_era_is_found_at_a_new_address` fails without the fix.
