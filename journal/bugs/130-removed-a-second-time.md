# Bug 130: after two rollbacks, removing a long-gone node a second time brings the old cluster back

Status: open.

Known issue: If two of five voters are restored from old backups and two others have been off since then, and no newer host answers, `status` can advise removing a node that was removed long ago. Doing so needs no `--yes`, and disks then read as of the backups. Check first that `status` lists every host that has joined.

## How it showed

In a review of the fix of bug 1. Five nodes became eight. Two of the five slept from then on, and a third died and was removed. After a power cut the other two were restored, and the sleepers switched on, while the three newcomers were late.
The disk waited, rightly. But `status` advised removing the third node, the removal was accepted as harmless, and a saved write read as zeros.

## Cause

The four have an epoch that lacks every node which knows better. Their folders are just what they would be after a power cut, on the day of the backups, from which one host never returned.

## What was tried

No rule on the nodes can tell those two cases apart, and in the second one removal without `--yes` is promised to be enough. Only the operator knows which it is. So the advice now asks, for any number of voters, that the list of nodes be checked first. That is a warning, and no fix.

## Cost

None.

## Tests

`old_sets::a_node_that_was_removed_long_ago_is_not_given_up_again_on_an_old_epoch` is expected to fail, in the simulator. In its control, `keepers_whose_epoch_lacks_the_nodes_that_have_the_log_wait_for_them`, the newcomers start instead, and both writes are there.
