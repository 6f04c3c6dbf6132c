# Bug 10: without direct I/O, a few seconds of blank reads make all three holders forget an object

Status: fixed.

## How it showed

With the `threads` engine, three drives answered reads with zeros for 3 s while a guest read a cold block. Each holder logged that the copy's block map was ruined, and the object was gone for good.

## Cause

A copy is given up only if the same wrong bytes come twice, with the witness reading well in between. Both came from the page cache: the witness always passed, and one bad read always repeated.
For the same reason the scrubber, `kelpie check` and the drives' probe vouched for pages that they had never asked the drive for.

## Fix

All of those use `File::read_uncached` (see bug 9), which also evicts the bad page. So does any read of a block that is marked as suspect: only the drive can clear it. Guests' reads are as they were.
The simulator's drive can be given a page cache, with `use_page_cache`.

## Cost

None with direct I/O. Without it, a scrub or a check reads the drive, and evicts the aligned 2 MiB around what it reads, since the kernel drops its large pages only whole.
On a file system that has no direct I/O at all, eviction is all there is, and it spares a large page while some part of that is dirty.

## Tests

`blank_reads_that_stay_in_the_cache_cost_neither_a_map_nor_a_block`, `verifying_finds_rot_under_a_good_page_in_the_cache`, `the_probe_of_a_drive_that_reads_rubbish_is_not_fooled_by_the_page_cache`, and on a real file system
`an_uncached_read_shows_every_write_and_goes_to_the_drive_each_time`. Each fails if uncached reads use the cache. The original case now keeps the object.

## Attack

A review read the witness, the second reads, the store's head and log, the labels and the probe for reads that still use the cache, and found none. It ran nothing new.
