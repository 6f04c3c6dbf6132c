# Bug 2482: the drive of `--data` takes its node with it

Status: open.

Harm: stop.

Known issue: If the drive of `--data` dies, its node halts, with its guests' disks and its other drives. If it hangs, the whole node is marked down. Mirror that drive. No data is lost.

## How it showed

[A comparison of the documents](../documents-and-promises.md). S17 says that one drive costs only its own data, and the page on drives excepts this one.

## Cause

`--data` has the node's identity, its votes and its keeper's logs. A node that can't write those halts.

## Why it stays

To go on, it would have to serve guests and hold objects under epochs that it can't store. That is a new kind of member, which the models of epochs and eras would need first. Nothing was built.

## Tests

`many_drives::a_node_outlives_the_drive_of_its_data_folder` is expected to fail.
