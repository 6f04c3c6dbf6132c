# Bug 918: a restore that needs `accept-loss` lets in later drives of any epoch

Status: fixed.

## How it showed

The rule's author listed it. [An attack on eras](../attack-on-eras.md) showed in the simulator that such a drive is served. No harm to a block was looked for.
It widens [the limit](../../docs/fault-model.md#a-later-drive-of-the-very-epoch-that-was-restored) from one epoch to the rest of its era.

## Cause

The lost voters may have decided epochs that the survivors missed, so a forced era admits every later store of the era that it ends. It doesn't ask whose store it is.

## Fix

A store's head names the node that wrote its label, and a forced era lists its survivors. None of those had a later epoch, so a later store of theirs is undone. The era lists the survivors and not the lost, since the lost voters may have admitted hosts unheard.
A later drive of a lost host is still served: it has the same bits whether or not there was a restore.

A later store that is being served when the epoch is forced stays, since giving up must destroy nothing. It is labelled afresh at once. By reading, a power cut between those two writes leaves that drive refused, and unchanged.

## Tests

`later_drives_are_refused_after_a_restore_that_needed_an_accept_loss` passes with its schedule unchanged. `a_drive_that_is_served_before_an_accept_loss_is_served_after_it` is the control.
