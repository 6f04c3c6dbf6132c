# Bug 2495: a read fails although each of its blocks has a good copy

Status: fixed.

## How it showed

[A reading of salvages](../giving-up.md) suspected that a read which takes one node's base and another's patch can fail, once either has fetched a bad copy. The simulator showed the general case, with a different block rotten on each home and their mending held up: the read timed out.

## Cause

A holder serves a read whole or not at all. A copy that covered the version, and had refused, was left out of the rest of the search.

## Fix

As a last resort the search asks those copies for each half of the read, and so on down. It stops at the first single block that nobody has, and doesn't begin if a holder has timed out.
So a read that fails anyway costs up to twenty more rounds of calls.

## Tests

`reads::a_read_succeeds_though_no_one_copy_has_all_of_its_blocks` failed without the fix. The case of a salvage wasn't staged.
