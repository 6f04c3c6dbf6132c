# Bug 1965: backing up a huge, fragmented disk takes gigabytes of memory

Status: open.

Harm: stop.

Known issue: **Memory.** `backup` and `mirror` take about 56 bytes of memory for each changed range, which can be gigabytes for a huge, fragmented disk. Run those jobs on a host without guests.

## How it showed

A review found it by reading. Its peak hasn't been measured.

## Cause

The command holds the whole diff, its index and its packs' runs: about 56 bytes for each changed range. With every other block changed, that is 7 GiB for each TiB.
Checking a chain now keeps all its indexes too, at 16 bytes a range.

## Fix

None. Format 1 has one index for each increment, so a bound needs a new format, or several increments for one snapshot.

## Tests

`a_fragmented_disk_takes_no_more_memory_than_another_with_as_much_data` is expected to fail. It counts what is still held as the first pack is sent, which is about 15 bytes for each range.
