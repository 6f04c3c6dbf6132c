# Bug 119: another cluster's `store-*` or `wal*`, copied beside a good identity and label, are served

Status: fixed.

## How it showed

In a review of bugs 11 and 12. One node of three had its `store-*` or its `wal*` replaced by another cluster's, as by a restore from the wrong backup. It started, and a disk that the other two held whole could no longer be
opened or read. These are the files that gave zeros and another customer's data in those bugs.

## Cause

The label belonged to the folder, and the files themselves didn't say whose they were.

## Fix

The store's head and the keeper's manifest name the cluster, from when it has had three hosts. A start looks at both before it writes anything, and refuses a data directory in which either names another. It asks again once
they are open, in case a bad read hid the name. A drive whose store has another cluster's objects is `missing`, whatever its label says, and `drive add` refuses such a store in the data directory.
The names also stand in for a data directory's label, if that is lost.

Segments are found only through the manifest, so foreign ones without it are never read. Each commit of the store's log names the cluster too, and overrules a head that it was copied without. That shows only once the log is replayed,
which may tidy its end. So may `drive add` of the data directory. Data files are read only by the log's checksums.

Any other drive whose label or head names another cluster is refused before its store is opened (`drives/src/opening.rs`).

## Cost

Format: twelve more bytes in the head's sectors, up to eleven in each commit, and a field in the manifest. Four more reads at a start, and four synced writes once in a folder's life. Beside an emptied data directory, labelled drives are loaded only once the node has an epoch.

## Tests

`another_clusters_store_is_refused_beside_a_good_identity_and_label` and `another_clusters_logs_are_refused_beside_a_good_identity_and_label` compare every byte of the folder, and then start it forty times on a drive
that fails some reads. They, `another_clusters_store_is_refused_beside_a_drives_good_label` and `a_store_or_logs_say_whose_they_are_when_the_folders_label_is_lost` fail without the fix.
`another_clusters_store_is_refused_beside_a_good_head_too` copies only the log and the data. It fails without the fix, and so does
`another_clusters_store_that_is_put_in_a_running_nodes_data_directory_is_not_added`, which is for `drive add`. `another_clusters_drive_is_refused_unchanged` compares every byte of a drive that an opening would mend, and failed while it was opened first.

## Attack

A tester put another cluster's files in a real node's data directory. With all its `store-*`, all its `wal*`, or either head alone, the start was refused and no byte changed. With `store-log-a-0` alone, or both logs and the data, it was refused after some file had changed, as the fix allows.
With only the data file, `store-log-b-0` or the WAL's segments, it started, and the disk read back right through it. Nothing was found. Other drives weren't tried.
