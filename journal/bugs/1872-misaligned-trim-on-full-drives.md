# Bug 1872: on full drives, a misaligned trim failed and freed nothing

Status: fixed.

## How it showed

An outside test of the data path trimmed 60 MiB from sector 63.

## Cause

The two partial blocks are logged as data, and the whole trim waited for room for those.

## Fix

If the disk lacks space, or the trim has 4 MiB of whole blocks, those go as a request of their own, beside one for each edge. The edges then get the room that it makes. A snapshot can fall between the parts, as it can within a long write: only blocks are atomic.

## Tests

`a_trim_that_begins_and_ends_within_blocks_makes_room`, which failed without the fix. Its first form, with a small cache, passed without it. The script that first showed it no longer does.
