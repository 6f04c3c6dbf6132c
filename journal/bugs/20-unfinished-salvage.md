# Bug 20: after a salvage that didn't finish, a new disk shows another customer's data

Status: fixed.

## How it showed

Three hosts of five were destroyed, and `accept-loss` was run before a third host was added. Once the hosts were reinstalled, a new disk read as somebody else's, whose name had been lost.

## Cause

The survivors stored their new roster, but the record of the salvage was appended only by a salvage that went on to succeed. An ordinary takeover finished the job and recorded nothing, so the
catalog handed out the lost ids again. A disk would likewise have missed its freeze and its leap.

The leap and the skip of ids were also constants, so a second salvage from keepers that had missed the first one's would have landed on the same positions and ids. That was found by reading.

## Fix

The roster carries the salvage (`log/salvage.rs`), and asks for a record of it until one is committed (`Writer::record_salvage`). Callers no longer go by which kind of takeover they asked for.
Each salvage has a number that is higher than any earlier one's, and skips in proportion to it.

## Cost

Format and protocol: rosters have two more fields, and the records of a salvage carry its number or its leap. A salvage takes one more round of briefs.

## Tests

`salvage::unfinished::a_new_disk_is_blank_after_a_salvage_that_could_not_finish` in the simulator, with its control. For a second salvage that missed the first there are only unit tests:
`a_second_salvage_leaps_past_all_that_followed_a_leap_which_its_keepers_missed` and `a_salvage_that_missed_an_earlier_one_hands_out_none_of_its_ids_again`.

The simulator's test failed without the fix.

## Attack

A review ran two salvages of one disk in a row, and one that is interrupted at each step (`salvage::tail`). Both kept every byte. Keepers that missed the first salvage still have only the unit tests.

By reading, `Logs::create` would still adopt an existing log if an id were ever reused. Having it refuse isn't enough: the maker then abandons the id, and that tombstone would free the other disk. The catalog would have to hold the id in doubt instead.
