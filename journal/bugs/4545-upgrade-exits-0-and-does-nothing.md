# Bug 4545: `cluster upgrade` exits 0 and says that the format is the newest, and leaves it at 11

Status: open.

Harm: report.

Known issue: **Commands and health.** If no epoch lists the nodes' new release yet, as just after their start or while the voters wait, `kelpie cluster upgrade` says that the format is the newest, and changes nothing. Repeat it once `status` shows the new release on every node. No test repeats it.

## How it showed

In an outside test of upgrades and access, by a model, in 3 runs of 3 after a boot of four hosts, and 3 of 3 with three of five late. `status` meanwhile gave the old release for nodes that ran the new one (C1).

## Cause

Only read. `node/src/admin/cluster/mod.rs` returns success if the node's own epoch lists no newer release. That comes before `check_releases_are_current`, and asks no voter. `access/machines.rs` drops `--machine` on the same stale word.

## Fix to try

No fix has been tried. Take the short cut only if the epoch's format is this program's newest, and otherwise check the releases first. Print the format.
