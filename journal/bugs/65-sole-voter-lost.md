# Bug 65: On three hosts, a removal and a second loss need `accept-loss`, and `status` names a command that is refused

Status: fixed.

## How it showed

A dead host of three was removed, which leaves one voter. That one's drive was then emptied. Nobody could join, and `status` advised a `member remove` that was refused. It took `accept-loss` to go on, although no data was lost.

## Cause

A sole voter can't be left out of a quorum, so nobody could decide its removal.

## Fix

A `member remove` that names the sole voter, which doesn't answer, forces an epoch as `accept-loss` does (`membership/src/operator.rs`). It accepts no loss and salvages nothing: the logs are taken over in the ordinary way.

The survivor can't know what the voter had decided. So every other member must answer or be named too, and the newest epoch among them is the one that goes on. That the voter had admitted nobody else is what `status` has the operator check,
as before any removal of voters that are waited for. The new epoch skips 1,000 numbers, so a voter that was only cut off learns of its removal. `status` advises this command, with the names of all who are silent. It [takes `--yes`](240-sole-voter-removed-by-a-stale-survivor.md).

## Cost

A setting that the voter changed, and that no other member heard of, is lost with it. An operator who skips the check and says `--yes`, on a survivor that was rolled back, makes an epoch that outranks the real one, as with `accept-loss`. Forced epochs have no model.

## Tests

`one_removal_is_enough_for_a_sole_voter_that_is_emptied_or_dead` follows the advice and reads the data, with and without a reboot of the survivor. Its first case is the original one, which failed without the fix.
`a_sole_voter_is_not_done_without_unless_every_other_member_answers_or_is_named` and `a_sole_voter_that_was_removed_while_cut_off_is_outranked_when_it_returns` test the limits, and `the_loss_of_an_emptied_sole_voter_can_be_accepted` the old way.

## Attack

A review gave the command to a survivor that had been rolled back. It went through without `--yes` and lost a saved write: [bug 240](240-sole-voter-removed-by-a-stale-survivor.md).
