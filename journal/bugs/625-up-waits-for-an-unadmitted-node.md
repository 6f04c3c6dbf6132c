# Bug 625: `kelpie up` doesn't bring three nodes back if one waits to be admitted

Status: fixed.

## How it showed

A tester emptied one folder of three, and later restored it from an older backup; in another run, interrupted the first `up` after emptying it. Every later `up` failed after 90 s with "n1 did not join in time", and never mentioned `confirm-voter`.

## Cause

`up` confirms the voters only if every node whose folder wasn't empty advises it, since any folder may have a newer epoch. A node that isn't admitted says only that it hasn't joined.

## Fix

`GET /v1/node` says what epoch the folder had, before the node has joined. `up` confirms if that is no newer than the voters' (`local/launch.rs`). Otherwise it passes their advice on.

## Cost

It waits 10 s for such a node first.

## Tests

`up_brings_back_three_of_which_one_waits_to_be_admitted` reads the disk back, and fails without the fix. No test has a waiting node with a newer epoch.
