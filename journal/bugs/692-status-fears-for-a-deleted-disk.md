# Bug 692: `status` says that a harmless removal takes `accept-loss`, because of a deleted disk

Status: open.

Harm: report.

Known issue: If a host missed a disk's deletion, `status` may wrongly say that giving up another host can lose saved writes. Run `member remove` without `--yes`: that is refused if anything is really at stake.

## How it showed

An attack on [bug 129](129-deleted-disk-at-stake.md)'s fix found it, in four runs on real processes. One of five hosts was off while a disk was deleted. The power failed, and another host never returned.
`status` advised both `accept-loss` and a plain `member remove`. The removal needed no `--yes`, and lost nothing.

## Cause

The keeper that missed the deletion still has the log, which the others have destroyed, and that looks like four losses. The catalog that would tell it is waiting too.
Bug 129's fix reads the shards' remains, but only for the stakes of a command. A keeper's report has one flag for all of its stranded logs.

## What was tried

Nothing was built. Reports would have to say which logs have lost too many, and each `status` in an outage would have to gather the shards' remains from every member, as the stakes do.

## Tests

`the_status_does_not_ask_for_accept_loss_because_of_a_deleted_disk`, in the simulator, is expected to fail.
