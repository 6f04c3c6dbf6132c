# Bug 4201: a sector that a drive misplaces within one lap of a keeper's file can pass for a record's

Status: open.

Harm: data.

Known issue: **Faulty drives.** If a drive puts a sector of a keeper's log in another's place, both written in the same lap of that file, and the record still passes its CRC-32C, a takeover can take the wrong bytes for a recent write. That takes a drive that misdirects part of a write without an error, and blocks that contain their own CRC-32C. Power cuts and lost writes can't cause it.

## How it showed

It was foreseen in the design of [bug 4200](4200-torn-frame-revives-an-old-lap.md)'s fix, and then shown on the simulated drive. No real drive was seen to do it.

## Cause

A stamp names a lap, and no place in it. The only other check of a body is a CRC-32C, and a guest's sectors can all have the same one.

## Why it stays

Say that sector B is put over sector A, and the body's CRC-32C stays the same. Headers and tables have only that CRC of it. So the file has exactly the bits that it would have if the guest had written B's bytes in both places, and no start can tell the two apart.
A fix must store more: a checksum that isn't linear, or a stamp that takes in the sector's offset. Either is a new format, and this release adds none.

Two partial cures were only thought through. A hash in memory would catch it until the next start, at the price of hashing every logged byte again. A takeover could compare the bodies of all keepers that list a record, but a record may be on only one that answers.

## Tests

`stale_sectors::a_sector_that_the_drive_misplaces_within_a_lap_is_noticed` is expected to fail.
