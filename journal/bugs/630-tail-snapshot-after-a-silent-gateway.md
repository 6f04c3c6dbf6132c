# Bug 630: a snapshot that was taken on full drives gives read errors once its disk's gateway goes silent

Status: fixed.

## How it showed

An attack on [bug 522](522-snapshot-on-full-drives-cannot-be-read.md)'s fix found it. A guest wrote 64 KiB at a time, the drives filled, a snapshot was taken, and the gateway was frozen.
Each MiB of the snapshot then took 8 s to read, every time, and a read of 4 MiB failed.

## Cause

It is [bug 505](505-silent-gateway-slows-its-successor.md) on another path. A checkpoint that found no room had promoted the staged writes. For each in turn, `load_unplaced` first searched for the staged object,
which was gone, and that search waits half a second for a silent node.

## Fix

The same shortcut: once a write has been found promoted, the next are looked for there first, until one isn't. The session remembers that from one read to the next.
It takes only bytes that match the pointer, and falls back on the full search. Reads of a tail whose inode is unreadable use it too.

## Cost

A tail that is only partly promoted makes a few more calls.

## Tests

`regressions::full_takeovers::a_snapshot_that_has_found_no_room_is_soon_read_after_its_gateway_goes_silent` failed without the fix. In one run of the original case, the 4 MiB took 0.6 s.

## Attack

A tester filled five nodes' drives with overlapping writes of 4 to 800 KiB until one failed, took a snapshot, and froze the gateway. All 32 MiB read back right through other nodes, in 4.1 s and then 0.9 s, and again once there was room.
Nothing was found. That was one run, with no control on the older programs, so it isn't known how many of its writes took the shortcut.
