# Bug 918: a restore that needs `accept-loss` lets in later drives of any epoch

Status: open.

Known issue: if a restored cluster goes on by `accept-loss` for three voters, later drives of the undone epochs are served and not refused. By reading, they can turn blocks from before the backup into errors. Wipe them.

## How it showed

The rule's author listed it. [An attack on eras](../attack-on-eras.md) showed in the simulator that such a drive is served. No harm to a block was looked for.
It widens [the limit](../../docs/fault-model.md#a-later-drive-of-the-very-epoch-that-was-restored) from one epoch to the rest of its era.

## Cause

The lost voters may have decided epochs that the survivors missed, so a forced era admits every later store of the era that it ends. It doesn't ask whose store it is.

## What was tried

Refusing them all locked out the lost hosts' last copies ([eras](../eras.md#wrong-guesses)). Admitting only the stores of nodes that were given up would need a store to name its node, which wasn't built.

## Tests

`later_drives_are_refused_after_a_restore_that_needed_an_accept_loss` is expected to fail.
