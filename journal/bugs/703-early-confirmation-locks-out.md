# Bug 703: an early `confirm-voter` locks out hosts that were restored with their cluster

Status: partly fixed.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** If a cluster is restored, anchors included, from backups that were made one host after another, and goes on before every host has started, the hosts with later backups refuse to start, and disks may not open. Name those hosts in `kelpie cluster accept-loss`, and start them with `--rejoin`.

## How it showed

An attack on [bug 702](702-a-stray-stops-the-cluster.md#attack)'s fix found it, with ten real nodes. Four stopped, and each said to start it empty. Following that lost 2 of 64 objects.

## Cause

The [era](../eras.md) that the voters begin undoes every epoch after their backup. A host that was restored with them, from a later backup, has the very bits of one that wasn't restored, so the refusal is [a stated limit](../../docs/internals/rollbacks.md#backups-that-were-made-host-by-host).

## Fix

There is a way back that undoes nothing. A node whose loss an operator has accepted takes the cluster's era on, rejoins as a new node, and serves the stores of its own undone epoch (`History::given_up_in`). The refusal says so.

## What was tried

Nothing was built for the refusal itself. `confirm-voter` could refuse while a member is silent, but it is also the way back for a cluster that has lost hosts for good, and would need a flag for that. Nor would it help snapshots of volumes, which take no confirmation.
The refusal can't go: a host that was left out of the restore has the same bits, and letting that one in is [bug 1728](1728-later-folder-is-taken-up.md).

## Cost

Snapshots of volumes start an era too, and need no `confirm-voter`, so the refusal now also meets their late hosts. Before, those were taken in, and could overwrite saved writes.

## Tests

With [anchors](../anchor.md) that stay, every host has the newest epoch: `hosts_whose_anchors_stayed_may_start_after_the_confirmation`.

`hosts_that_an_early_confirmation_has_locked_out_are_not_told_to_undo_writes_and_can_be_restored_again` takes the runbook's second restore, and reads every slot.
`hosts_that_an_early_confirmation_has_locked_out_rejoin_with_their_copies_once_they_are_given_up` follows the advice, and reads every slot and a disk that was written meanwhile.
`hosts_that_were_restored_with_their_cluster_may_start_after_its_confirmation` is expected to fail.

## Attack

This was before eras.

A tester ran the first case again, twice. Four hosts stopped with the new advice, and following it brought back 64 objects of 64. With one or two hosts locked out, no disk opened either. With one, following the advice or emptying that host lost nothing.

**The advice doesn't say that it undoes whatever has been saved since.** With one late host, `member remove --yes` let the disks open, and twelve each got a saved write. That host was then started, and gave the same advice.
Restoring all again took back all twelve writes, in two runs of two, while emptying it kept them and lost nothing. So "nothing is lost" holds only while no disk has been written since the confirmation.

The refusal no longer advises a second restore. The runbook offers one, and says that it undoes what has been saved since.
