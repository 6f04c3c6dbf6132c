# Bug 621: a `member remove` that exited 3 takes effect after its repeat was refused

Status: partly fixed.

Harm: error.

Known issue: A command on the cluster, such as `member remove`, that exited 3 can still take effect for 30 s, even after its repeat was refused. Look at `kelpie member list` again after a minute.

## How it showed

A tester's proxy held a `member remove` of a stopped node, which exited 3. The node came back, and the repeat was refused. The node was stopped again, the first request arrived, and the node was removed for good. No data was lost.

## Cause

Only a command that is carried out uses up a ticket: it leaves a receipt in the epoch, or raises the drives' revision. A disk's commands record their refusals too.

## Fix

A refused drive command now raises the revision (`drives/src/commands.rs`).

Commands on the cluster are not fixed. Their refusal would have to be agreed in an epoch, and many are refused just because the voters can't agree, so those would have to exit 3 instead. That changes the protocol and its model, and wasn't tried.

## Cost

A refused drive command makes others on that node start again.

## Tests

`a_drive_command_cannot_take_effect_after_its_repeat_was_refused` fails without the fix. `a_removal_cannot_take_effect_after_its_repeat_was_refused` is expected to fail.

## Attack

A tester's proxy held a `drive add` of a missing folder, and a `drive remove` of an undrained drive. Each repeat was refused, the reason was taken away, and the held request was then superseded, the `add` also across a crash of the node.
With no repeat, the held `add` took effect. Beside two loops of refused commands, 30 drains of 30 succeeded. Nothing was found. Commands on the cluster weren't tried.
