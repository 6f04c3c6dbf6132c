# Bug 2485: in a mass failure no node goes out

Status: open.

Harm: error.

Known issue: **Hosts and drives.** While three or more hosts are down, and they are over a third of all hosts, none is marked `out` after `--repair-after`, so their data isn't re-copied. Start them, or `kelpie member remove` those that are gone.

## How it showed

[A comparison of the documents](../documents-and-promises.md). O3 excepts only maintenance.

## Why it stays

`is_mass_failure` in `membership/src/draft.rs` is deliberate. So many hosts are more likely to have lost power or a switch than their drives, and re-copying a third of the cluster can fill the rest, which stops every writer.
Going on wherever the rest have room would keep O3 more often, but the copying could still swamp their guests. That wasn't built.

Nor does a node go out if fewer than three hosts would be left, where there is nowhere to copy to.

## Tests

`detection::three_dead_hosts_of_eight_go_out` is expected to fail.
