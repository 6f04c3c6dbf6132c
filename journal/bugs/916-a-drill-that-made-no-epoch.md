# Bug 916: `status` advises an `accept-loss` that takes up a drill's log

Status: fixed.

## How it showed

The rule's author listed the stop. [An attack on eras](../attack-on-eras.md) followed the advice in the simulator, with twelve hosts and one stray. The disk then read as the drill had written it, and not as it had been saved since the backup.

## Cause

Without all five voters the drill began no era, so its folders aren't refused. Its logs did branch, and that branch descends from the real one. So the four real keepers look rolled back to before a power cut, and a salvage goes on from the newest branch.

## Fix

The bits are those of four rollbacks, so the stop is right. But a salvage no longer chooses between two histories. `status` names the keepers of each, and says to empty a drill's host, which ends the stop with nothing lost.
`accept-loss` leaves such a log alone, unless `--keep` says whose history to go on from. [Forks](../forks.md) has the options.

## Tests

In `eras::forks`: `the_folder_of_a_drill_that_made_no_epoch_costs_no_saved_write`, `no_advice_costs_a_saved_write_whichever_two_folders_of_a_drill_turn_up` and `a_salvage_goes_on_from_the_parent_of_a_drills_branch_if_it_is_told_to`. The model's rule is `SalvageNeverChooses`.
