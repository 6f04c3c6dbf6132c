# Bug 901: a voter from before the era can't catch up while it misses one of the others

Status: fixed.

## How it showed

`--chores` seed 90 at 580ceb4c, with three hosts and a lasting cut between n0 and n2. n2 went back to a backup from before two eras, since which n1 had moved. After 120 s each side still waited for the other, and `status` asked for no confirmation. Nothing was served, and nothing lost.

## Cause

There were two, and each has a test that failed without the fixes.

- In a cluster of three, n2 needs both others to vouch for the era. It could reach n0 only by way of n1, but drew its relays from its own epoch, which had n1's old address.
- Failing that, it should have answered probes with `Behind`, so that an operator's word could bring it over. But it first looked at the era again, which waits for the silent voter as long as a probe waits for an answer.
  So it seemed silent itself. With n0 dead, `status` would have named both for removal.

## Fix

The node whose era is in question is among the relays. And a voter that has already found too few vouchers for an epoch says so at once, while the next look goes on in the background. Neither changes what counts as evidence.

## Tests

`a_voter_from_before_the_era_asks_across_a_broken_link_by_way_of_one_that_has_moved` and `a_voter_from_before_the_era_is_not_taken_for_silent_while_it_waits_for_one_that_is`.
