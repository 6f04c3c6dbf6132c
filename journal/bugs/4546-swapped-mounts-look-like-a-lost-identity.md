# Bug 4546: with two mounts swapped, the node says that its identity is gone, and advises `--rejoin`

Status: open.

Harm: report.

Known issue: **Hosts and drives.** If the log device and a data drive are mounted in each other's place, the node says that its identity is gone, and advises `--rejoin`. Don't follow that: put the mounts right. No test repeats it.

## How it showed

In an outside test that recreated other systems' bug reports, by a model, in 2 runs of 2. Following the advice on three hosts wrote new identities and logs onto their drives, and `status` then advised `accept-loss`. No data was lost once the mounts were put right.

## Cause

Only read. `membership/src/contents.rs` takes any store without an identity for a damaged data directory, and `rejoin.rs` accepts it.

## Fix to try

No fix has been tried. If `--data` has a drive's label, or a `--drive` has an identity, say that the mounts are mixed up, and refuse `--rejoin`.
