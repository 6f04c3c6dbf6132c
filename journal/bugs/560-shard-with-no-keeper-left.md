# Bug 560: a catalog shard whose keepers are all lost never comes back

Status: fixed.

## How it showed

An attack on [bug 431](431-accept-loss-never-ends.md)'s fix found it, on real processes. No node was left with one shard's log. `accept-loss` succeeded, but health stayed `unavailable`, and `disk list` failed. A repeat didn't help.

## Cause

Each node salvages the stranded logs that it keeps. Nobody spoke for a log that no node kept.

## Fix

After each round of salvages, `accept-loss` asks every member about every shard. One that none has a mark of is created again, with no names (`recreate_if_gone` in `log/create.rs`).
Every id that it can have handed out is in doubt, as after a salvage. So none is handed out again, nothing is freed on their account, and the survey lists the disks that still have logs as `recovered-ID-N`.

The ids skipped and the log's first position both grow with the count of accepted losses, so a shard can start again more than once.

## Cost

Wire: a keeper's answer to a poll says whether it has a mark. The shard's names are lost. The objects of its disks that have no log left are never freed.
The skip is 2^36 ids for each loss, which is more than ninety salvages of the shard use up.

## Tests

`salvage::lost_shards::a_shard_whose_keepers_are_all_lost_starts_again_and_finds_its_disks` failed without the fix. It loses one shard twice, reads the disks, and checks that no id comes again, even a deleted disk's.
One run on eight real processes lost a shard, and listed its disk as recovered. Two commands at once, and a crash in mid-creation, were only reasoned about, and aren't in the model.

## Attack

A tester lost five of six hosts on real processes, with 20 or 40 disks and a clone of each, and one shard started again. One run had two `accept-loss` commands at once. In another the survivor was killed during the command, which was repeated after `confirm-voter`. That kill wasn't aimed at the shard's creation.

In both, every disk that had a log left was listed, and 48 new disks got no old id. The lost hosts rejoined, and the clones read right, also after their parents were deleted and every node had restarted. Nothing was found. No existing test was changed.
