# Bug 18: hosts that return after `accept-loss` destroy the data that had survived

Status: fixed.

## How it showed

Three of five hosts were given up, and the disk was well. They then came back intact, by themselves or with `--rejoin`. Every block that the lost end of the log had written became an I/O error on all three copies.

## Cause

Recovery merged their newer blocks, which replaced the ones that the salvaged disk names.

## Fix

They can't come back without `--rejoin` ([bug 17](17-given-up-hosts-return.md)). A folder that rejoins serves and offers nothing until it has screened its copies of salvaged disks' old objects
(`holder/rejoining.rs`; [the rule](../../docs/internals/objects.md#copies-that-return-after-a-salvage)). It keeps one that no other node has. Of any other, it lets the nodes that have a copy fetch what they
lack from before the lost records, and then drops its own.

## Cost

Availability: once a loss has been accepted, a node that rejoins serves no objects until the keepers of each of its disks have answered, and its own drives all serve. For salvaged disks every
member must answer too, with all its drives. `status` says so. Its copies of such objects are then fetched anew. Format and protocol: a file `rejoining`, and the call `Screen`.

## Tests

In the simulator's `salvage::rejoining`: `hosts_that_rejoin_replace_no_block_that_survived_and_bring_back_those_that_did_not` and `hosts_that_rejoin_complete_a_patch_without_their_later_writes`.

Both failed without the fix. The original script reads every block as before, whether the hosts just power on or rejoin.

## Attack

A review ran a rejoin while the only surviving copy was on a node that is out. That destroyed it, and is [bug 132](132-rejoin-misses-a-copy-that-is-out.md), now fixed.
