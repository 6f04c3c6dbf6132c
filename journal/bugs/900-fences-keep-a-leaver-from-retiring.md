# Bug 900: a keeper that missed its retirement stays while its node keeps taking the log over

Status: fixed.

## How it showed

Plain seed 126 at db546abf: "not healthy after 120s: 2 keeper seats wait". A node was drained while its clock was stopped, and so missed the word to retire. Its other logs retired once they had been quiet for 11 s.
Two disks went on changing hands, and that node took each over every few seconds, with no gap long enough. No data was at risk: health stayed degraded, and the stale records kept their room.

## Cause

A keeper looks for a roster that leaves it out only when it hasn't heard from a writer for a while. A fence counted as that, and every takeover fences its own node, the log's homes and the keepers that it remembers, seated or not.
So each takeover began the wait again, and none told the keeper anything.

It was found by having each keeper log the seats that it reported. Deleted disks were the first guess, and had nothing to do with it.

## Fix

For a keeper whose roster doesn't fit the epoch, only the first fence counts, until a writer calls on its seat (`Keeper::hear_fence`). The first still does, so that keepers leave a takeover time to seat them.

Having the taker dismiss such keepers was only thought about. A fence ends at a quorum, so it may never hear them.

## Tests

`a_keeper_that_missed_its_retirement_retires_though_its_node_keeps_taking_the_log_over`.
