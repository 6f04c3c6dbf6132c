# Bug 4324: a customer's clone reads what another writes after the disk has been renamed for it

Status: fixed.

## How it showed

An outside test of tokens, by a model, cloned `shop-a` while an operator renamed it `bank-a`. The clone had what the bank wrote afterwards.

## Cause

A clone's ticket is for its new name. It looked its source up once, and went on by id. The rename superseded its hold, which it took as a reason to try again.

## Fix

Each try looks the name up after it has read the source's count, as a new ticket does. A rename that this doesn't show will supersede the hold. Three more steps went by an id in the same way:

| Step | Now |
|---|---|
| A snapshot's attach finds the snapshot by name, after the disk | It checks the disk's name again afterwards |
| An arrival repeats its `migrate` when that is superseded | Each try checks the prefix |
| A repeated attach gets its export however late its ticket is | A token with a prefix is told it only if the disk is still within that |

A snapshot's socket can still appear just after a rename has returned. It serves a snapshot from before, as one that was attached a moment earlier would.

It costs a clone one more look-up, and a customer's attach two.

## Tests

`no_command_reaches_a_disk_that_is_renamed_in_its_middle`, in the simulator, pauses each of 14 commands at seven points.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
