# Bug 82: `disk export` to a pipe always fails if a hole takes 120 s to write

Status: fixed.

## How it showed

A 16 GiB snapshot with a 14 GiB hole, piped at 100 MiB/s, ended with "the connection to the node broke" every time.

## Cause

The command wrote a hole's zeros without a word to the node, which ends a transfer that is idle for 120 s.

## Fix

A stream is exported 16 MiB at a time, holes included, with a request for each. A client that vanishes still loses the disk, and so does one whose pipe takes under 140 KB/s.

## Cost

One more round trip for each 16 MiB.

## Tests

`an_export_keeps_calling_its_node_while_it_writes_a_hole_to_a_pipe`, which failed without the fix.

## Attack

A review read the fix, ran nothing, and found no fault.
