# Bug 2055: a VHDX that lacks part of its last sector is imported with wrong bytes

Status: fixed.

## How it showed

An outside test of the import's fixes cut 1 and 300 bytes off one. 0.2.0 does the same.

## Cause

QEMU rounds a file up to a sector before it looks for missing blocks.

## Fix

A VHDX must be whole sectors.

## Tests

`whole_images::a_vhdx_needs_all_of_its_last_sector`, which wasn't run without the fix.
