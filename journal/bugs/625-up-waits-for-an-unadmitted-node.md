# Bug 625: `kelpie up` doesn't bring three nodes back if one waits to be admitted

Status: partly fixed.

Harm: error.

Known issue: `kelpie up` doesn't confirm a small cluster's voters if one node waits to be admitted on a folder that isn't empty. Run `kelpie cluster confirm-voter` when it says so.

In full: `kelpie up` doesn't confirm the voters of a small cluster by itself if one node waits to be admitted on a folder that isn't empty, as after an old backup was restored, or an `up` on an emptied folder was interrupted. It says so after 10 s. Run `kelpie cluster confirm-voter` before it gives up, at 90 s.

## How it showed

A tester emptied one folder of three, and later restored it from an older backup; in another run, interrupted the first `up` after emptying it. Every later `up` failed after 90 s with "n1 did not join in time", and never mentioned `confirm-voter`.

## Cause

`up` confirms the voters only if every node whose folder wasn't empty advises it, since any folder may have a newer epoch. A node that isn't admitted says only that it hasn't joined.

## Fix

`up` now passes the other nodes' advice on (`local/launch.rs`).

It doesn't confirm, because such a node looks just like one that is still loading a newer epoch. That needs the node to report what epoch its folder has before it has joined, which wasn't tried.

## Cost

A node that takes over 10 s to start can bring the advice on needlessly. `up` still confirms once it has started.

## Tests

`up_brings_back_three_of_which_one_waits_to_be_admitted` is expected to fail on the advice. Without the fix it gets none, and so doesn't fail as expected.

## Attack

A tester ran both original cases again, with a disk. The advice had come by 13 s. After `confirm-voter`, that same `up` exited 0 with three voters, and the disk read back right. Nothing was found beyond the known issue. Other sizes of cluster weren't tried.
