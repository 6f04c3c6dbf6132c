# Bug 3541: after a power cut during write-back, a harmless removal can be refused

Status: fixed.

## How it showed

A test cuts the power 2 s after a write, which is when its write-back begins, and starts five of six hosts on drives of 256 KiB/s. After other changes had shifted its schedule, the unforced removal of the sixth was refused.
Over 30 seeds that happened in 7 if the host was a home of the object, and in 3 if it wasn't.

## Cause

The cut tore one block's overwrite on every home that stays. None can mend another, and no writer can replay the log until the host is removed.
A copy on a store that is yet to be read for damage counted only if all of it was sound (`strike_off_proven`), and what isn't proven is listed.

## Fix

Such an object now counts as safe if each block that a snapshot needs, and each of the live disk's that the log isn't sure to replace, is read from a home that stays (`stakes/holdings.rs`). That is a guest's own read, with its version and checksums, so nothing is taken on a claim.

By itself that gained next to nothing: 10 of 60 removals were still refused with scattered disks, and 12 with striped ones. The minute had gone on reading copies that were already marked as damaged. Those are now passed over, and all 120 removals go through, in at most 47 s.

Only thought about: having the homes mark all damage, and judging by their lists. A reading that ends early, as at a map that can't be read, would then look like a copy with no more damage.

## Tests

`unread_copies::a_host_is_removed_unforced_although_the_power_cut_tore_an_overwrite_on_the_other_homes`, which was expected to fail, now has six seeds in each layout. The test that first showed it has its old seed back.
`a_removal_does_not_count_on_unread_copies_that_all_lack_one_block` guards the other side.
