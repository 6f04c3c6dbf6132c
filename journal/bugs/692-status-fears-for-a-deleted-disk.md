# Bug 692: `status` says that a harmless removal takes `accept-loss`, because of a deleted disk

Status: fixed.

## How it showed

An attack on [bug 129](129-deleted-disk-at-stake.md)'s fix found it, in four runs on real processes. One of five hosts was off while a disk was deleted. The power failed, and another host never returned.
`status` advised both `accept-loss` and a plain `member remove`. The removal needed no `--yes`, and lost nothing.

## Cause

The keeper that missed the deletion still has the log, which the others have destroyed, and that looks like four losses. The catalog that would tell it is waiting too.
Bug 129's fix reads the shards' remains, but only for the stakes of a command. A keeper's report has one flag for all of its stranded logs.

## Fix

If some disk's log seems to have lost too many keepers, `status` asks the catalog's keepers which of those disks are dead, by bug 129's rule. The keepers that named one report again without it (`node/status/deleted.rs`).
The warning stays if an answer is late, or if any log has two histories, since only one of them may have deleted the disk.

## Cost

Two calls of format 11, so the false warning remains until `cluster upgrade`. In such an outage each status has the catalog's keepers decode their shards.

## Tests

`stakes::the_status_does_not_ask_for_accept_loss_because_of_a_deleted_disk` was its expected failure.
