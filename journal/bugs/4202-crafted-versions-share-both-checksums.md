# Bug 4202: versions of a block that are made to share both checksums can pass for each other

Status: open.

Harm: data.

Known issue: **Power cuts.** If a block is overwritten with bytes that were made on purpose to have both of its old CRCs, and the power fails during that write-back, a copy can keep the old bytes as the new version. Blocks that merely contain their own CRC-32C, as ext4's do, are safe.

## How it showed

In the search for other places with [bug 4200](4200-torn-frame-revives-an-old-lap.md)'s mistake, by a model. It was shown on one store, on the simulated drive.

## Cause

The store commits an overwrite, and then makes it. After a crash it reads the page, and goes by two CRCs of different polynomials. Both are linear, so any multiple of the two polynomials' product can be added to a block without changing either.
The page with the old bytes then passes, and the store has the new position for it.

Whoever does that must know what the page holds. So it reaches only blocks whose bytes they chose or know, and shows them nothing new. By chance it has odds of about one in 2^63 for a torn page.

## Why it stays

A start has only the page and the two checksums. They are the same after an overwrite with A that never landed as after a whole overwrite with the old bytes. It can't distrust every page of the last commit either, since that may have been answered, on all three holders.
So the second checksum has to stop being linear, which changes every stored block map, and takes a new format. This release adds none.

Writing to a fresh page when both checksums equal the old ones was only thought through. It would stop this test, but not a block in which only some sectors are made to match.

## Tests

The store's `overwrites::a_cut_overwrite_is_noticed_although_its_guest_has_given_it_both_of_the_old_checksums` is expected to fail.
