# Bug 2407: one loss while absent hosts are being seated again takes `accept-loss`

Status: open.

Harm: stop.

Known issue: If a host that had resumed loses its folder in the seconds in which two absent ones return, disks can wait for `kelpie cluster accept-loss --yes`. That loses no write.

## How it showed

In an outside test of resumes. n0 to n2 resumed and served. n2's drive hung for 3 s while n3 and n4 booted, and n0's drive was then lost. Most disks stayed stopped with all five running (2 runs of 2). `accept-loss --yes` ended that, and lost no write.

## Cause

An invitation gives an absent keeper a new tenure. Until the move has ended, its excused seat in the old set therefore counts as lost. Two of those and the emptied host make three.

## What was tried

Nothing was built. An excused seat of a roster that isn't provisional has acknowledged nothing, so it need be no loss once its node has joined that branch. The model should show that first.

## Tests

`interrupted_resumes::one_loss_needs_no_operator_while_absent_hosts_are_seated_again` is expected to fail, and first reads the writes after `accept-loss`.
