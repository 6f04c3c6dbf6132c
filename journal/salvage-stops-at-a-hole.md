# Why a salvage can lose a write that both survivors have

A discarded version of a script had `accept-loss` lose a snapshot and a write that both surviving keepers held, in 3 seeds of 10. The guess was a hole before them, and nobody had seen one.

`salvage::tail::a_salvage_gives_up_a_write_that_both_survivors_have_if_the_one_before_is_lost` now builds that case. A write goes to the three keepers that answer soonest. Two of those are destroyed, so the next write goes to the other two keepers, and then the third is destroyed too.
After `accept-loss` the disk has neither write. The preview had warned of lost data.

This is no bug. With the second write alone, the disk would be in a state that it never had, and a guest's journal relies on the order of its flushed writes. A lost record may also be a rollback, or the `ATTACH` that later serials belong to. Three hosts were lost, and the disk goes back to one earlier instant.

The discarded script no longer exists, so its three seeds weren't traced. This shows only that the guess is enough to explain them.
