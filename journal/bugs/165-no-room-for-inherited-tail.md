# Bug 165: a disk stops if a keeper is lost while no other host has room for its latest writes

Status: partly fixed.

Harm: stop.

Known issue: **Full drives.** If a disk's gateway and one of its keepers die during a burst of writes, and fewer than three hosts have room for that burst, the disk can't be opened or deleted. Nothing is lost. Bring that host back, or make room.

## How it showed

It is what [bug 44](44-two-full-keepers.md)'s fix leaves. Among five hosts two are full, a disk writes 12 MiB to the other three, and its gateway, which is one of those, dies.

## Cause

The tail may have been committed, so the takeover must put it on three hosts, and only two have room. After reboots the same goes for writes that were refused, since keepers that may have forgotten can't prove that.
An evacuation also needs five hosts to go to, since no seat can be replaced until it is over.

## Fix

Paxos needn't choose again what is known to have been chosen. A START shows that all before it was committed, and so does a checkpoint for what it covers.
A writer now also appends a **receipt** after each 64 KiB of writes: a START whose head says how far the log is committed. When write-back finds no room, it appends a plain START.

A strong takeover that finds no room for the tail, and nowhere to evacuate it to, counts the proven part as committed (`log/writer/receipts.rs`). Those records are then just as they would be had their writer lived: on the seats that committed them, and copied when there is room.
A weak takeover may not, since it seats keepers that may have forgotten. The model has both (`TrustCommit`, `OnlyStrongTrustsCommits`).

Copies of committed writes no longer use the reserve, which the unproven ones need. A write that fails while its disk's takeover lacks room gets `ENOSPC`.

## What is left

The writes that were in flight, and up to 64 KiB before them, have no receipt. If they don't fit in half of a full keeper's reserve, which all its logs share, the disk waits.

For reads that can't be helped. Say that a record is on two live keepers, and the third is silent. If the third has it, it may have been answered, so it can't be dropped. If the third lacks it, a read that showed it would be taken back by the loss of those two. The taker can't tell which, and has no room for a third copy. Right data comes first.
A delete needs no copies, but its record must follow the tail. A way round that wasn't built.

## Cost

A record of some 70 bytes for each 64 KiB that is logged, in the same message. 0.2.0 takes it for any other START, so it needs no new format.

## Tests

In `full_keepers`, `a_disk_outlives_its_gateway_when_only_two_hosts_have_room` was an expected failure. `disks_are_read_and_deleted_after_a_host_of_a_full_cluster_has_died` is new, and wasn't run without the fix.
`a_disk_outlives_a_gateway_that_dies_in_a_burst_when_only_two_hosts_have_room` is expected to fail.

An outside test found that a migration, or an open through another node, led to the same stop while one host was down, with `EIO`. Neither of its two scripts shows that with receipts.

The swarm's `--fill` no longer makes room before it reads, on seeds that destroy a node. Five of 100 then stuck, all among three hosts, where the voters were waiting for the operator. That is now called meanwhile.
