# Bug 725: a keeper's files that can't be reread leave health `ok`, and are never mended

Status: fixed.

## How it showed

An attack on [bug 720](720-rot-in-keepers-files.md)'s fix made 100 adjacent pages of a segment unreadable on three idle nodes. Health stayed `ok` for 15 scrub periods. After a restart of all, every disk was unavailable.

## Cause

A reread gave up at a segment's 65th bad page, as a start does, and a reread that failed was only logged.

## Fix

- A node whose last reread failed says so in `status`, so health isn't `ok` (`log/keeper/mending.rs`).
- A segment counts as damaged if its reads fail again and again while the witness's never do. Its live parts are then read one by one, and those that don't read well are fetched from other keepers, as for any rot (`wal/rereading.rs`).

## Cost

A passing read error that defeats a reread lowers health until the next. That comes after a second at first, and after 30 s at most.

Proving the first 64 bad pages still takes about 80 s for each such segment in each reread, though health falls at the first. A node that is restarted before it has mended such a segment still can't start.

## Tests

`a_keeper_that_cannot_reread_its_files_says_so_until_it_can` and `segments_with_more_bad_sectors_than_a_start_reads_around_are_replaced`. Both fail without the fix.

## Attack

A tester ran the first case again, and once more with 256 bad pages and 60 disks. Health fell, all three nodes were mended, and nothing was missing after a restart of all. A drive that failed every read for 15 s was named in `status`, and health was `ok` again 7 s after that ended.
No healthy keeper was taken for damaged in 6.5 GiB of bursts on ext4, with nine kills.

The wait for a finding grows with the damage, and health is `ok` meanwhile, although the node is already logging bad sectors. It was 44 s for 30 pages, about 100 s for one segment, and 368 s when all four segments of a node were unreadable.
That node wasn't yet mended after 600 s, and couldn't start when it was restarted then.

Health now falls as soon as a reread has proved that a segment has a bad sector, which adds about a second to the reread of each such segment. `a_keeper_reports_bad_sectors_before_it_has_found_them_all` fails without that.

A second tester ran it again on ext4, with `--scrub-period 10s`. Health fell within 4 s for one bad page, for 100 on each of three nodes, and for all four segments of a node. With 100 it stayed down until they were mended, after 193 s, and all then restarted with every disk right.
No keeper without a bad sector was said to be mending, in three minutes of checked writes: not while a drive failed 2%, 10% or 30% of its reads at random, nor when one failed them all for 8 s, which was reported as that.
By reading, a segment that is cut short and also has bad sectors is still reported only when the reread ends.
