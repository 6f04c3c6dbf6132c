# Bug 629: five hosts don't ride out two failures while one of them is draining

Status: open.

Harm: stop.

Known issue: **Hosts and drives.** If two hosts of five fail while a third is draining, disks stop although three hosts are up, and `drain --cancel` doesn't help. Nothing is lost. Bring one of the two back.

## How it showed

A tester of the operator's tools drained one host of five, and killed two others. The guest got an error after 25 s. That breaks S7, which asks only for five hosts.

## Cause

A draining host gives up its logs, so each has four keepers, and needs three.

## Why it stays

Nothing was built. A draining host could stay a keeper while there is no fifth to take its seat. But then a cluster of five could never finish a drain, and removing the host would lose a seat of every log.
So it would count among the two losses, which a drain is there to avoid. A whole fix would move the logs off only once `member remove` is given, which takes a further state of a member, and let write-back use a draining host as a last resort.
That changes placement, which every node must compute alike, so it would also need a new format.

`drain --cancel` can't help once the two are down: giving the seat back is a move, which needs three of the four. So `status` now says that the draining host doesn't count. It used to say only that two hosts were up.

## Tests

`few_hosts::five_hosts_serve_with_two_down_while_another_is_draining` is expected to fail. Its control has no drain.
`a_stop_beside_a_draining_host_is_explained_and_can_be_ended` fails without the new sentence. It takes both ways out, and reads the disk: one of the two returns, or the drain is called off and both are removed, without `--yes`.
