# Bug 1581: after a power cut under load, three objects are reported damaged in every copy

Status: fixed.

## How it showed

In [the large run](../worst-day.md), at 50118369. Between 10 and 110 s after the cut, all three holders of each object logged the same number of blocks: 2, 111 and 130.
All were objects from the filling of the disks, on the branch before the cut. `status` still named them five minutes after the cut. No check was run, and the stores weren't kept.
Ten and fifteen machines had gone through the same without it.

## Cause

A kill between a merge's commit and its overwrites leaves those blocks damaged. No checkpoint covers them, so the log still has them. Homes that are behind then fetch the same blocks as damaged.
In a scratch test of the store, 61 of 200 kills did that. Each time the peer still served the checkpoint's version, and a Retain cleared both copies.

The next writer repeats those writes into a new branch's object, and frees nothing of the old one until every shard of the catalog has answered its search for clones. Meanwhile the holders reported a loss, without asking whether the blocks were needed.

An outside test of recovery then saw the alarm on six hosts after 24 of 53 cuts, for up to 7 s, and no disk needed the blocks. In the simulator the torn blocks stay for as long as the catalog doesn't answer, and a test under recorded load saw them stay for 140 s while a shard waited for a host.
Among 600 nodes, some shards had [no owner for minutes](../worst-day.md). A search counts only if all 16 shards answer in the same round (`catalog/clones.rs`), so one such shard keeps the torn blocks of every disk. The test below holds the catalog back for two minutes: the damage stays, and goes once it answers. That fits, but the large run's own blocks can no longer be examined.

## Fix

A holder proves a loss only of blocks that a committed checkpoint's inodes see. While the clones are yet to be sought, or the checkpoint can't be read, it says nothing more than that the copy is damaged. Nothing is freed any earlier.
A copy whose damage is only in blocks that nothing names now counts as good for the survey, `check` and removals. No format changed.

## Tests

`false_losses::write_back_that_is_torn_on_every_holder_is_not_called_a_loss`. Its first draft let the checkpoint's record survive on the gateway's own keeper, so the block was needed, and the alarm rightly came.
