# Bug 11: another cluster's objects in `--data` overwrite all three copies, and are served to a different customer

Status: fixed.

## How it showed

A retired cluster's drive became a new node's `--data`; or an old data directory, whose identity was damaged, was started with `--rejoin` in a rebuilt cluster. Its objects had the same ids and higher versions,
so recovery spread them to every home. Health was `ok`.

## Cause

A store in `--data` had no label, since the node's identity was beside it. But a blank identity was made beside any store, and `--rejoin` erased a damaged one.

## Fix

Logs and objects are served only beside a stored epoch of their own cluster. `membership/src/contents.rs` has the table, and is asked before anything is written.

- The data directory is labelled, in `cluster-a` and `cluster-b`, once its cluster has had three hosts. Before that it holds nothing, so a mistaken founder can still give its cluster up. A drive's label counts as well.
- A folder with data or a label, and no identity, is refused. So is one whose identity and label disagree.
- `--rejoin` with a lost identity first fetches an epoch of the label's cluster, and stores it with the new identity. No later start, with `--bootstrap` or another `--join`, can then take the objects elsewhere.
- A newcomer stores its first epoch before it asks to be admitted, so a folder without an epoch never has objects of its own.

The store and the keeper's files also name their cluster themselves: see bug 119.

## Cost

Format: two more files in the data directory. A folder whose identity files were deleted now needs `--rejoin`, and that waits for a member to answer. A store that has lost its identity, both copies of its label and both of its head can't be used again.

## Tests

`another_clusters_objects_are_refused_with_their_identity_gone_or_damaged`, `so_is_its_drive_as_a_data_directory`, `so_are_objects_that_have_lost_their_label_too` and `a_members_identity_does_not_vouch_for_another_clusters_data`
fail without the check. The first three try a plain start, `--bootstrap` and `--rejoin`, and compare every byte of the folder. `a_folder_whose_identity_is_gone_or_damaged_rejoins_its_own_cluster_with_its_objects` shows that the advice works.
In the original cases the folder is now refused, and the disk reads as it was saved.

## Attack

A review copied another cluster's `store-*` beside a good identity and label, in a data directory and on a drive. Both were served: bug 119, now fixed. It also ran `--rejoin` of a removed folder against another cluster: bug 120, now fixed.
`a_rejoin_that_loses_power_at_any_step_can_be_made_again` cuts the power after each sync of a rejoin and of the start that follows, and found nothing.
`so_are_objects_that_have_lost_their_label_too` now removes the store's head and the logs as well, so that it still meets a store that nothing names. Its old case is in `a_store_or_logs_say_whose_they_are_when_the_folders_label_is_lost`.
