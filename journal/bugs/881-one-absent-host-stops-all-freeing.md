# Bug 881: after a power cut, no disk frees anything while one shard of the catalog waits

Status: open.

Harm: stop.

Known issue: **Power cuts.** While part of the catalog waits for a host after a power cut, no disk frees blocks from before the cut, so overwrites take extra room. Nothing is lost. Start the host, or run `kelpie cluster resume`, as `status` advises. With `--trust-drives` that part waits only if two of its keepers, or over a tenth of all hosts, are missing.

## How it showed

In [an attack on the branches](../attack-on-branches.md). Of twelve hosts, one stayed off after a power cut. It was no voter, and no keeper of the disk, but 6 shards of 16 waited for it.
The disk's guest trimmed all its 8 slots, and 90 s later the running hosts still had 23 copies. They went once the host was back.

An overwrite after a branch goes to a new object, so a cluster that is over half full could run out of room this way. Each such disk also keeps its writer, which goes on asking the shards. Those two were only read.
The shards have up to 80 keepers, so in a fleet of 600 about one host in eight is enough (computed).

## Cause

A branch may have lost the record of a clone's hold. So the disk frees nothing until it has asked for its clones (`gateway/disk/branch.rs`). A clone's entry is in the shard of its own name, so that takes all sixteen.

## What was tried

A shard that didn't answer was read from the keepers that did. That [lost a clone's blocks](1380-a-clone-that-only-late-hosts-know.md), and was taken out again. [No rule can do both](../../docs/internals/rollbacks.md#freeing-after-a-power-cut).
A node's disks still [share their calls](../finding-clones.md).

## Tests

In `branches`: `a_disk_frees_what_it_trims_while_another_host_stays_away_from_a_power_cut` is expected to fail. `a_disk_frees_what_it_trims_once_the_cluster_has_resumed_without_another_host` and `disks_share_their_search_for_clones_after_a_power_cut` pass.
