# Bug 580: an import that fits only once fills every drive with its flatten

Status: fixed.

## How it showed

A tester saw it once, beside [bug 530](530-failed-import-keeps-the-cluster-full.md). A developer then imported 240 MiB into five real nodes with 250 MiB each. The command exited 0 after 30 s, and left every drive full.
It advised `kelpie disk flatten`, which waited, and blamed nodes that don't answer.

## Cause

An import clones its draft, and then flattens the clone. That copies everything once more, and frees the draft only at its end. Nothing asked whether it could get there.

## Fix

Before each step, `kelpie disk flatten` and an import compare what is left to copy with the room that the hosts report, and stop if three copies of it don't fit (`manage/disk.rs`). The imported disk is whole, and stays a clone of its draft until there is room.

This is an estimate, and no reservation: guests may still fill the drives meanwhile, and a node that doesn't report is taken to have room. A program that sends the API's steps itself must look for itself.

## Cost

Each step of a flatten, which copies for a second, also asks every node for its status. That takes up to 2 s while one is silent.

## Tests

`an_import_that_fits_only_once_is_not_flattened_until_there_is_room` fails without the fix.
The original case was run again at two fifths of its size. The import ended in 3 s with health `ok`, and its note and a later flatten both named the lack of room.

## Attack

A tester imported into real nodes. An image that fitted only once stayed a clone, its flatten named the lack of room, and another guest could write. A flatten wasn't refused while one of four hosts was down or out.

The estimate ignores placement. With three racks, of which one had little room, an import's flatten went ahead and filled one host of that rack. It ended, the image was right, and another guest could write. No existing test was changed.
