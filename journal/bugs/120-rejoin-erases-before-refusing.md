# Bug 120: `--rejoin` erases a removed folder's logs, and only then refuses another cluster's `--join`

Status: fixed.

## How it showed

In a review of bug 11. A removed node's folder was started with `--rejoin` and the addresses of another cluster. It was refused, but its logs and its identity had been replaced by then. No data was lost, since a removed node's logs never count again.

## Cause

Only a rejoin with a lost identity asked the join addresses first.

## Fix

A removed or replaced folder asks each of them once. If they all answer, and for another cluster or with another secret, it is refused as it is. If one is silent it goes on, as any start does, and keeps its own cluster's epoch.

## Cost

One round of calls before such a rejoin.

## Tests

`a_removed_folder_is_left_as_it_is_by_a_rejoin_in_another_cluster` fails without the fix.

## Attack

A tester started a removed node's folder with `--rejoin` and the addresses of another cluster that had the same secret, with and without its own address among them. It exited 1, and no byte of the folder changed, in two runs of each. Nothing was found.
