# Bug 881: after a power cut, no disk frees anything while one shard of the catalog waits

Status: open.

Known issue: after a power cut, no disk frees what it overwrites, trims or deletes while any shard of the catalog waits for a host that has stayed away, so the drives fill. Nothing is lost. Bring that host back or remove it, as `status` says.

## How it showed

In [an attack on the branches](../attack-on-branches.md). Of twelve hosts, one stayed off after a power cut. It was no voter, and no keeper of the disk, but 6 shards of 16 waited for it.
The disk's guest trimmed all its 8 slots, and 90 s later the running hosts still had 23 copies. They went once the host was back.

An overwrite after a branch goes to a new object, so a cluster that is over half full could run out of room this way. Each such disk also keeps its writer, which goes on asking the shards. Those two were only read.
The shards have up to 80 keepers, so in a fleet of 600 about one host in eight is enough (computed).

## Cause

A branch may have lost the record of a clone's hold. So the disk frees nothing until it has asked for its clones (`gateway/disk/branch.rs`). A clone's entry is in the shard of its own name, so that takes all sixteen.

## What was tried

Nothing was built. Freeing without the answer would turn a restored clone's blocks into errors. A record of each clone in its parent's shard would make that one shard the only one to ask, at the price of one more commit for each clone.

## Cost

None.

## Tests

`branches::a_disk_frees_what_it_trims_while_another_host_stays_away_from_a_power_cut` is expected to fail.
